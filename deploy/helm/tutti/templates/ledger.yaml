{{- if (.Values.archive).members }}
{{- $ledger := list . "ledger" }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  replicas: {{ int (.Values.archive).members }}
  serviceName: {{ .Release.Name }}-ledger
  # After a stop of all, each member must hear every other.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tutti.selector" $ledger | nindent 6 }}
  # Not `data`: claims of that name hold an earlier chart's ledger, and stay as they are.
  volumeClaimTemplates: {{- include "tutti.disk" (list "member" .Values.ledger.disk) | nindent 4 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $ledger .Values.ledger) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . .Values.ledger) | nindent 6 }}
      serviceAccountName: {{ include "tutti.account" (append $ledger .Values.ledger) }}
      {{- include "tutti.apart" $ledger | nindent 6 }}
      {{- include "tutti.timeToStop" . | nindent 6 }}
      containers:
        - {{- include "tutti.container" (list . .Values.ledger) | nindent 10 }}
          args:
            - ledger
            - --member=$(POD_INDEX)
            - --data-dir=/var/lib/tutti
            {{- range .Values.ledger.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            {{- include "tutti.env" . | nindent 12 }}
            - { name: TUTTI_MEMBERS, value: {{ include "tutti.members" . | quote }} }
            - name: POD_INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
          ports:
            - { name: member, containerPort: 7702 }
          # There is no liveness probe: a restart cures no disk, and a member exits by itself if Raft stops.
          readinessProbe:
            exec: { command: [tutti, ledger, probe, "127.0.0.1:7702"] }
            periodSeconds: 5
            timeoutSeconds: 10
            failureThreshold: 2
          lifecycle: {{- include "tutti.waitToStop" (printf "%s-ledger-${POD_INDEX}.%s:7702" .Release.Name (include "tutti.domain" $ledger)) | nindent 12 }}
          volumeMounts: {{- include "tutti.mounts" "member" | nindent 12 }}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources: {{- include "tutti.credentials" (list . "ledger" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tutti.selector" $ledger | nindent 4 }}
  ports:
    - { name: member, port: 7702 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tutti.selector" $ledger | nindent 6 }}
{{- end }}
