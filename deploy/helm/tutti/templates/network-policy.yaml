{{- if .Values.networkPolicy.enabled }}
{{- $coordinator := list . "coordinator" -}}
{{- $ledger := list . "ledger" -}}
{{- $worker := list . "worker" -}}
# What goes out is not limited, since the key store and DNS may be anywhere.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{- include "tutti.selector" $coordinator | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7700 }]
      from: {{ toJson .Values.networkPolicy.apiFrom }}
    - ports: [{ port: 7700 }]
      from:
        {{- range list "queues" "scaler" }}
        - podSelector:
            matchLabels: {{- include "tutti.selector" (list $ .) | nindent 14 }}
        {{- end }}
    - ports: [{ port: 7700 }, { port: 7701 }]
      from:
        - podSelector:
            matchLabels: {{- include "tutti.selector" $coordinator | nindent 14 }}
    - ports: [{ port: 7701 }]
      from:
        {{- range list "worker" "backup" }}
        - podSelector:
            matchLabels: {{- include "tutti.selector" (list $ .) | nindent 14 }}
        {{- end }}
{{- if (.Values.archive).members }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{- include "tutti.selector" $ledger | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7702 }]
      from:
        {{- range list "ledger" "coordinator" "backup" }}
        - podSelector:
            matchLabels: {{- include "tutti.selector" (list $ .) | nindent 14 }}
        {{- end }}
{{- end }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "tutti.metadata" $worker | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{- include "tutti.selector" $worker | nindent 6 }}
  policyTypes: [Ingress]
  ingress: []
{{- end }}
