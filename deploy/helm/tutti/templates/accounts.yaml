{{- range $component, $values := dict "coordinator" .Values.coordinators "ledger" .Values.ledger "worker" .Values.workers }}
{{- if and (not $values.serviceAccountName) (or (ne $component "ledger") ($.Values.archive).members) }}
---
# It has no rights in Kubernetes. Each role has its own, so that a cloud can open the archive to coordinators alone.
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "tutti.metadata" (list $ $component) | nindent 2 }}
  annotations: {{ toJson ($values.serviceAccountAnnotations | default dict) }}
{{- end }}
{{- end }}
