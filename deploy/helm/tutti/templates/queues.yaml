{{- if .Values.queues }}
{{- $queues := list . "queues" -}}
{{- $small := include "tutti.besideCoordinators" . | fromJson -}}
{{- $metadata := include "tutti.metadata" $queues | fromYaml -}}
{{- $pod := list (include "tutti.podMetadata" (append $queues $small)) (include "tutti.pod" (list . $small)) -}}
{{- $settings := list .Values.queues .Values.image $pod .Values.credentialsPrefix .Chart.Version -}}
{{- $url := printf "--url=https://%s-api.%s.svc:7700" .Release.Name .Release.Namespace -}}
{{- $access := list $url "--token-file=/etc/tutti/api/token" "--ca=/etc/tutti/api/api-ca.pem" -}}
# Adds or changes each queue in turn. It never removes one.
apiVersion: batch/v1
kind: Job
# A Job cannot be changed, so other settings give it another name.
metadata: {{ set $metadata "name" (printf "%s-%.8s" $metadata.name (toJson $settings | sha256sum)) | toJson }}
spec:
  # It fails until the ledger exists, and enough workers have connected for the queues to fit.
  backoffLimit: 20
  template:
    metadata: {{- include "tutti.podMetadata" (append $queues $small) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . $small) | nindent 6 }}
      restartPolicy: OnFailure
      initContainers:
        {{- range $place, $queue := .Values.queues }}
        {{- $args := list "queue" "add" (required "each of queues needs a name" $queue.name) "--update" }}
        {{- range $flag, $value := omit $queue "name" }}
        {{- if kindIs "bool" $value }}
        {{- $args = concat $args (ternary (list (printf "--%s" $flag)) list $value) }}
        {{- else }}
        {{- $args = append $args (printf "--%s=%v" $flag (ternary $value (int64 $value) (kindIs "string" $value))) }}
        {{- end }}
        {{- end }}
        - {{- set (include "tutti.container" (list $ $small) | fromYaml) "name" (printf "queue-%d" $place) | toYaml | nindent 10 }}
          args: {{ concat $args $access | toJson }}
          volumeMounts: [{ name: api, mountPath: /etc/tutti/api, readOnly: true }]
        {{- end }}
      containers:
        - {{- include "tutti.container" (list . $small) | nindent 10 }}
          args: {{ concat (list "queue" "list") $access | toJson }}
          volumeMounts: [{ name: api, mountPath: /etc/tutti/api, readOnly: true }]
      volumes:
        - name: api
          secret: { secretName: {{ .Values.credentialsPrefix }}-api, defaultMode: 0440 }
{{- end }}
