{{- $coordinator := list . "coordinator" -}}
{{- $values := .Values.coordinators -}}
{{- $ownName := printf "$(POD_NAME).%s" (include "tutti.domain" $coordinator) -}}
{{- $api := printf "%s-api" .Release.Name -}}
{{- $apiNames := list $ownName $api (printf "%s.%s" $api .Release.Namespace) (printf "%s.%s.svc" $api .Release.Namespace) -}}
{{- $archive := .Values.archive | default dict -}}
{{- if ne 1 (len (compact (list $archive.url $archive.claim $archive.none))) -}}
{{- fail "set one of archive.url and archive.claim, or archive.none=true to go without an archive" -}}
{{- end -}}
{{- if and $archive.url (not (hasPrefix "s3://" $archive.url)) -}}
{{- fail "archive.url must begin with s3://; for a folder, set archive.claim" -}}
{{- end -}}
{{- $members := include "tutti.members" . -}}
{{- $archiveFolder := "/mnt/tutti-archive" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tutti.setMetadata" (append $coordinator $values) | nindent 2 }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ .Release.Name }}-coordinator
  podManagementPolicy: Parallel
  # Time for the workers to find a restarted coordinator before the next one goes. Older Kubernetes ignores this in a
  # Parallel set, so the readiness probe waits too.
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tutti.selector" $coordinator | nindent 6 }}
  volumeClaimTemplates: {{- include "tutti.disk" $values.disk | nindent 4 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $coordinator $values) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . $values) | nindent 6 }}
      serviceAccountName: {{ include "tutti.account" (append $coordinator $values) }}
      {{- include "tutti.apart" $coordinator | nindent 6 }}
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args:
            - coordinator
            - {{ include "tutti.keys" . }}
            - --data-dir=/var/lib/tutti
            - --ledger={{ $members }}
            - --advertise={{ $ownName }}:7701
            - --api-tls
            - --api-name={{ concat $apiNames $values.apiNames | join "," }}
            - --workers={{ max 1 (include "tutti.workersMax" .) }}
            - --cadence={{ int $values.cadence }}
            {{- if $archive.none }}
            - --no-archive
            {{- end }}
            {{- if $archive.serveWithout }}
            - --serve-without-archive
            {{- end }}
            {{- range $values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            {{- include "tutti.env" . | nindent 12 }}
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            # For `kubectl exec … tutti status`.
            - { name: TUTTI_URL, value: {{ include "tutti.urls" . | quote }} }
            - { name: TUTTI_TOKEN_FILE, value: /etc/tutti/credentials/token }
            - { name: TUTTI_CA, value: /etc/tutti/credentials/api-ca.pem }
            # For `kubectl exec … tutti ledger init` and `restore`, which so get the coordinator's own archive.
            - { name: TUTTI_MEMBERS, value: {{ $members | quote }} }
            {{- if not $archive.none }}
            - { name: TUTTI_ARCHIVE, value: {{ $archive.url | default $archiveFolder | quote }} }
            {{- end }}
          {{- with compact (list .Values.keysSecret $archive.secret) }}
          envFrom:
            {{- range . }}
            - secretRef: { name: {{ . | quote }} }
            {{- end }}
          {{- end }}
          ports:
            - { name: api, containerPort: 7700 }
            - { name: nodes, containerPort: 7701 }
          # A coordinator starts to listen once it has read the keys.
          startupProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /readyz }
            initialDelaySeconds: 10
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          volumeMounts: {{- include "tutti.mounts" . | nindent 12 }}
            - { name: scratch, mountPath: /scratch }
            {{- if $archive.claim }}
            - { name: archive, mountPath: {{ $archiveFolder }} }
            {{- end }}
      volumes:
        # For a backup on its way into or out of the pod.
        - { name: scratch, emptyDir: {} }
        {{- with $archive.claim }}
        - { name: archive, persistentVolumeClaim: { claimName: {{ . | quote }} } }
        {{- end }}
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              {{- include "tutti.credentials" (list . "coordinator" "api-ca.key" "ca.pem" "cert.pem" "join-tokens" "key.pem" "tokens") | nindent 14 }}
              {{- include "tutti.credentials" (list . "ledger" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
              - secret:
                  name: {{ .Values.credentialsPrefix }}-api
                  items:
                    - { key: token, path: token }
                    - { key: api-ca.pem, path: api-ca.pem }
---
# Names each coordinator, for the workers and for the other coordinators.
apiVersion: v1
kind: Service
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tutti.selector" $coordinator | nindent 4 }}
  ports:
    - { name: api, port: 7700 }
    - { name: nodes, port: 7701 }
---
# For clients: any coordinator that can use the ledger.
apiVersion: v1
kind: Service
metadata: {{- include "tutti.metadata" (list . "api") | nindent 2 }}
  annotations: {{ toJson ($values.serviceAnnotations | default dict) }}
spec:
  type: {{ $values.serviceType }}
  selector: {{- include "tutti.selector" $coordinator | nindent 4 }}
  ports:
    - { name: api, port: 7700 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tutti.selector" $coordinator | nindent 6 }}
