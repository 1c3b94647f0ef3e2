{{- $ledger := list . "ledger" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tutti.setMetadata" (append $ledger .Values.ledger) | nindent 2 }}
spec:
  replicas: {{ include "tutti.memberCount" . }}
  serviceName: {{ .Release.Name }}-ledger
  # No member is ready until all of them run.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tutti.selector" $ledger | nindent 6 }}
  volumeClaimTemplates: {{- include "tutti.disk" .Values.ledger.disk | nindent 4 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $ledger .Values.ledger) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . .Values.ledger) | nindent 6 }}
      serviceAccountName: {{ include "tutti.account" (append $ledger .Values.ledger) }}
      {{- include "tutti.apart" $ledger | nindent 6 }}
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
            - { name: client, containerPort: 7702 }
            - { name: peer, containerPort: 7703 }
            - { name: guard, containerPort: 7704 }
          # Ready means that all of them work, and so that any one may be stopped. There is no liveness probe: the guard
          # restarts etcd itself, and killing a member that waits for the others would only prolong the outage.
          readinessProbe:
            exec: { command: [tutti, ledger, status, --quick] }
            periodSeconds: 5
            timeoutSeconds: 10
            failureThreshold: 1
          volumeMounts: {{- include "tutti.mounts" . | nindent 12 }}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources: {{- include "tutti.credentials" (list . "ledger" "ca.key" "ca.pem" "cert.pem" "key.pem") | nindent 14 }}
---
apiVersion: v1
kind: Service
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tutti.selector" $ledger | nindent 4 }}
  ports:
    - { name: client, port: 7702 }
    - { name: peer, port: 7703 }
    - { name: guard, port: 7704 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tutti.metadata" $ledger | nindent 2 }}
spec:
  maxUnavailable: 1
  # While one member is down the others are not ready either, and must not be evicted.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{- include "tutti.selector" $ledger | nindent 6 }}
