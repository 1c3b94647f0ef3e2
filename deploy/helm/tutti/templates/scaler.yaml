{{- $scaler := list . "scaler" -}}
{{- $autoscaling := .Values.workers.autoscaling -}}
{{- if and $autoscaling.enabled $autoscaling.external -}}
{{- fail "set at most one of workers.autoscaling.enabled and workers.autoscaling.external" -}}
{{- end -}}
{{- if gt (int .Values.workers.replicas) (int (include "tutti.workersMax" .)) -}}
{{- fail "workers.replicas is the fewest workers that the autoscaler runs, so it cannot exceed workers.autoscaling.maxReplicas" -}}
{{- end -}}
{{- if and $autoscaling.enabled (lt (int (dig "targetPercent" 80 $autoscaling)) 80) -}}
{{- fail "workers.autoscaling.targetPercent is gone: the leader's figure amounts to 80. Take it out, and ask for more spares with workers.autoscaling.sparePercent" -}}
{{- end -}}
{{- if not $autoscaling.external }}
{{- $values := include "tutti.besideCoordinators" . | fromJson -}}
# Sets the number of workers, whether that is fixed or follows the load. While it is down, the number stays as it is.
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tutti.metadata" $scaler | nindent 2 }}
spec:
  replicas: 1
  # The old pod goes first, since two with different limits would undo each other's work.
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 1 }
  selector:
    matchLabels: {{- include "tutti.selector" $scaler | nindent 6 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $scaler $values) | nindent 6 }}
    spec:
      {{- $pod := include "tutti.pod" (list . (include "tutti.quickToMove" $values | fromJson)) | fromYaml }}
      {{- set $pod "automountServiceAccountToken" true | toYaml | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-scaler
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args:
            - autoscale
            - --url={{ include "tutti.urls" . }}
            - --ca=/etc/tutti/api/api-ca.pem
            - --kubernetes=https://kubernetes.default.svc
            - --deployment={{ .Release.Name }}-worker
            - --workers-min={{ int .Values.workers.replicas }}
            - --workers-max={{ include "tutti.workersMax" . }}
            - --spare-percent={{ int $autoscaling.sparePercent }}
            - --shrink-every={{ int (dig "shrinkEvery" 30 .Values.workers) }}
            - --log-format=json
          volumeMounts: [{ name: api, mountPath: /etc/tutti/api, readOnly: true }]
      volumes:
        - name: api
          secret:
            secretName: {{ .Values.credentialsPrefix }}-api
            items: [{ key: api-ca.pem, path: api-ca.pem }]
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "tutti.metadata" $scaler | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "tutti.metadata" $scaler | nindent 2 }}
rules:
  - apiGroups: [apps]
    resources: [deployments/scale]
    resourceNames: [{{ .Release.Name }}-worker]
    verbs: [get, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "tutti.metadata" $scaler | nindent 2 }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-scaler }
subjects:
  - { kind: ServiceAccount, name: {{ .Release.Name }}-scaler, namespace: {{ .Release.Namespace | quote }} }
{{- end }}
