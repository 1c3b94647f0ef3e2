{{- $init := list . "ledger-init" -}}
{{- $creates := and .Values.ledger.init .Release.IsInstall -}}
# What the Job runs. A rollback to the first revision brings that Job back, but runs neither of these hooks.
# So once the release has been upgraded, the Job can only look at the ledger.
apiVersion: v1
kind: ConfigMap
metadata: {{- include "tutti.metadata" $init | nindent 2 }}
  annotations: { helm.sh/hook: "pre-install,pre-upgrade" }
data:
  command: {{ if $creates }}init{{ else }}status{{ end }}
{{- if $creates }}
{{- $small := dict "resources" (dict "requests" (dict "cpu" "100m" "memory" "64Mi")) }}
---
# Not a hook: `helm install --wait` runs those once the members are ready, and they are ready only after this.
apiVersion: batch/v1
kind: Job
metadata: {{- include "tutti.metadata" $init | nindent 2 }}
spec:
  # It fails until all the members run.
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "tutti.selector" $init | nindent 8 }}
    spec:
      {{- include "tutti.pod" (list . .Values.ledger) | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - {{- include "tutti.container" (list . $small) | nindent 10 }}
          args: [ledger, "$(COMMAND)", {{ printf "--members=%s" (include "tutti.members" .) | quote }}]
          env:
            {{- include "tutti.env" . | nindent 12 }}
            - name: COMMAND
              valueFrom: { configMapKeyRef: { name: {{ .Release.Name }}-ledger-init, key: command } }
          volumeMounts:
            - { name: credentials, mountPath: /etc/tutti/credentials, readOnly: true }
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources: {{- include "tutti.credentials" (list . "ledger" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
{{- end }}
