{{- $values := .Values.monitoring | default dict -}}
{{- $metadata := merge (include "tutti.metadata" (list . "monitoring") | fromYaml) (dict "labels" ($values.labels | default dict)) -}}
{{- if and (or $values.podMonitor $values.alerts) (include "tutti.canLookUp" .) (not (.Capabilities.APIVersions.Has "monitoring.coreos.com/v1")) -}}
{{- fail "monitoring.podMonitor and monitoring.alerts need the Prometheus Operator, which this Kubernetes lacks" -}}
{{- end -}}
{{- /* The rules group by job, and expect one that begins with `tutti`. */ -}}
{{- $job := printf "tutti/%s/%s" .Release.Namespace .Release.Name -}}
{{- if $values.podMonitor }}
---
# The leader speaks for the workers and the ledger.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {{ toJson $metadata }}
spec:
  selector:
    matchLabels: {{- include "tutti.selector" (list . "coordinator") | nindent 6 }}
  podMetricsEndpoints:
    - port: api
      path: /metrics
      scheme: https
      interval: 10s
      tlsConfig:
        ca: { secret: { name: {{ .Values.credentialsPrefix }}-api, key: api-ca.pem } }
        # A pod is scraped at its address, which its certificate does not name.
        serverName: {{ .Release.Name }}-api.{{ .Release.Namespace }}.svc
      {{- with $values.tokenSecret }}
      authorization: { credentials: { name: {{ . | quote }}, key: token } }
      {{- end }}
      relabelings: [{ action: replace, targetLabel: job, replacement: {{ $job | quote }} }]
{{- if or (.Values.backup).url (.Values.backup).claim }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {{ merge (include "tutti.metadata" (list . "backup") | fromYaml) (dict "labels" ($values.labels | default dict)) | toJson }}
spec:
  selector:
    matchLabels: {{- include "tutti.selector" (list . "backup") | nindent 6 }}
  podMetricsEndpoints:
    - port: metrics
      interval: 10s
      relabelings: [{ action: replace, targetLabel: job, replacement: {{ printf "ledger-backup/%s/%s" .Release.Namespace .Release.Name | quote }} }]
{{- end }}
{{- end }}
{{- if $values.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {{ toJson $metadata }}
{{- $rules := required "the chart's alerts.yml must link to deploy/monitoring/alerts.yml" (.Files.Get "alerts.yml") }}
spec: {{- $rules | replace "runbook_url: " (print "runbook_url: " ($values.repositoryUrl | default "")) | fromYaml | toYaml | nindent 2 }}
{{- end }}
