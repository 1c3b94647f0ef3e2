{{- $place := .Values.backup | default dict -}}
{{- if or $place.url $place.claim }}
{{- $backup := list . "backup" -}}
{{- $values := include "tutti.besideCoordinators" . | fromJson -}}
{{- $_ := set $values.resources.requests "memory" "512Mi" -}}
{{- $claims := include "tutti.sharedClaims" . | fromJson }}
# Keeps the backup a few seconds behind the ledger. The cluster never waits for it.
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tutti.metadata" $backup | nindent 2 }}
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels: {{- include "tutti.selector" $backup | nindent 6 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $backup $values) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . (include "tutti.quickToMove" $values | fromJson)) | nindent 6 }}
      # The coordinators' account, which a cloud may have opened the buckets to.
      serviceAccountName: {{ include "tutti.account" (list . "coordinator" .Values.coordinators) }}
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args: [ledger, backup, --follow, {{ printf "--out=%s" ($place.url | default "/mnt/tutti-backup") | quote }}, "--metrics=0.0.0.0:7703"]
          ports:
            - { name: metrics, containerPort: 7703 }
          env:
            {{- include "tutti.env" . | nindent 12 }}
            {{- include "tutti.copies" . | nindent 12 }}
          envFrom: {{ include "tutti.archiveSecrets" . }}
          volumeMounts:
            - { name: credentials, mountPath: /etc/tutti/credentials, readOnly: true }
            {{- range $name, $claim := $claims }}
            - { name: {{ $name }}, mountPath: /mnt/tutti-{{ $name }} }
            {{- end }}
      volumes:
        {{- range $name, $claim := $claims }}
        - { name: {{ $name }}, persistentVolumeClaim: { claimName: {{ $claim | quote }} } }
        {{- end }}
        - name: credentials
          projected:
            defaultMode: 0440
            sources: {{- include "tutti.credentials" (list . "ledger" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
{{- end }}
