{{- $coordinator := list . "coordinator" -}}
{{- $values := .Values.coordinators -}}
{{- $ownName := printf "$(POD_NAME).%s" (include "tutti.domain" $coordinator) -}}
{{- $api := printf "%s-api" .Release.Name -}}
{{- $apiNames := list $ownName $api (printf "%s.%s" $api .Release.Namespace) (printf "%s.%s.svc" $api .Release.Namespace) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
  # For _refusals.tpl.
  annotations: { tutti/archive: {{ include "tutti.archiveName" . | quote }} }
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ .Release.Name }}-coordinator
  podManagementPolicy: Parallel
  # Time for the workers to find a restarted coordinator before the next one goes. Older Kubernetes ignores this in a
  # Parallel set, so the readiness probe waits too.
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tutti.selector" $coordinator | nindent 6 }}
  volumeClaimTemplates: {{- include "tutti.disk" (list "data" $values.disk) | nindent 4 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $coordinator $values) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . $values) | nindent 6 }}
      serviceAccountName: {{ include "tutti.account" (append $coordinator $values) }}
      {{- include "tutti.apart" $coordinator | nindent 6 }}
      {{- include "tutti.timeToStop" . | nindent 6 }}
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args:
            - coordinator
            - {{ include "tutti.keys" . }}
            - --data-dir=/var/lib/tutti
            {{- with include "tutti.members" . }}
            - --ledger={{ . }}
            {{- end }}
            - --advertise={{ $ownName }}:7701
            - --api-tls
            - --api-name={{ concat $apiNames $values.apiNames | join "," }}
            - --workers={{ max 1 (include "tutti.workersMax" .) }}
            - --cadence={{ int $values.cadence }}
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
            # For the coordinator, and for `kubectl exec … tutti ledger`, which so reaches the same copies.
            {{- include "tutti.copies" . | nindent 12 }}
            - { name: TUTTI_CONFIG, value: /etc/tutti/settings/tutti.toml }
          envFrom: {{ include "tutti.archiveSecrets" . }}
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
          # Not /readyz, which depends on other pods: _ledger.tpl says why.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz/disk }
            initialDelaySeconds: 10
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle: {{- include "tutti.waitToStop" (printf "${POD_NAME}.%s:7701" (include "tutti.domain" $coordinator)) | nindent 12 }}
          volumeMounts: {{- include "tutti.mounts" "data" | nindent 12 }}
            - { name: settings, mountPath: /etc/tutti/settings, readOnly: true }
            - { name: scratch, mountPath: /scratch }
            {{- range $name, $claim := include "tutti.sharedClaims" . | fromJson }}
            - { name: {{ $name }}, mountPath: /mnt/tutti-{{ $name }} }
            {{- end }}
      volumes:
        - { name: settings, configMap: { name: {{ .Release.Name }}-coordinator } }
        # For an earlier ledger's backup, on its way in.
        - { name: scratch, emptyDir: {} }
        {{- range $name, $claim := include "tutti.sharedClaims" . | fromJson }}
        - { name: {{ $name }}, persistentVolumeClaim: { claimName: {{ $claim | quote }} } }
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
# Shows `tutti ledger init` where an earlier ledger may be, so that it makes no empty one beside that.
apiVersion: v1
kind: ConfigMap
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
data:
  tutti.toml: |
    [ledger.init]
    data-dir = "/var/lib/tutti"
    {{- if include "tutti.hasEarlierDisks" . }}
    from = "/scratch/earlier.backup"
    {{- end }}
---
# Names each coordinator, for the workers and for the other coordinators.
apiVersion: v1
kind: Service
metadata: {{- include "tutti.metadata" $coordinator | nindent 2 }}
  # For _earlier.tpl. A Service outlasts the stop, which deletes the StatefulSets.
  annotations: { tutti/earlier-revisions: {{ include "tutti.earlierRevisions" . | quote }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tutti.selector" $coordinator | nindent 4 }}
  ports:
    - { name: api, port: 7700 }
    - { name: nodes, port: 7701 }
---
# For clients: any coordinator that runs. One that cannot use the ledger answers 503.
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
