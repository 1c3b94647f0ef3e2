{{- if and .Values.ledger.init .Release.IsInstall }}
{{- $init := list . "ledger-init" -}}
{{- $small := dict "resources" (dict "requests" (dict "cpu" "100m" "memory" "64Mi")) -}}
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
          args: [ledger, init, {{ printf "--members=%s" (include "tutti.members" .) | quote }}]
          env: {{- include "tutti.env" . | nindent 12 }}
          volumeMounts:
            - { name: credentials, mountPath: /etc/tutti/credentials, readOnly: true }
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources: {{- include "tutti.credentials" (list . "ledger" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
{{- end }}
