{{- $worker := list . "worker" -}}
{{- $values := .Values.workers -}}
{{- $replicas := $values.replicas -}}
{{- if $values.autoscaling.enabled -}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-worker" .Release.Name) -}}
{{- $replicas = dig "spec" "replicas" 0 $running | default $replicas -}}
{{- end -}}
# A StatefulSet, so that a worker comes back under its name and with its keys.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "tutti.setMetadata" (append $worker $values) | nindent 2 }}
spec:
  # Under an autoscaler this is the count that runs now. Kubernetes takes a count that leaves the manifest for 1.
  replicas: {{ int $replicas }}
  serviceName: {{ .Release.Name }}-worker
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tutti.selector" $worker | nindent 6 }}
  volumeClaimTemplates: {{- include "tutti.disk" $values.disk | nindent 4 }}
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Delete, whenScaled: Delete }
  template:
    metadata:
      labels: {{- include "tutti.selector" $worker | nindent 8 }}
    spec:
      {{- include "tutti.pod" (list . $values) | nindent 6 }}
      # On SIGTERM a worker hands its slices over first, which can take 80 s.
      terminationGracePeriodSeconds: 90
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args:
            - worker
            - {{ include "tutti.keys" . }}
            - --data-dir=/var/lib/tutti
            - --coordinators={{ include "tutti.addresses" (list . "coordinator" .Values.coordinators.replicas "%s:7701") }}
            - --host=$(NODE_NAME)
            - --memory={{ int $values.memory }}
            - --threads={{ int $values.threads }}
            {{- range $values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            {{- include "tutti.env" . | nindent 12 }}
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          {{- with .Values.keysSecret }}
          envFrom: [{ secretRef: { name: {{ . | quote }} } }]
          {{- end }}
          # Only a wait, in which the worker loads its keys. Older Kubernetes ignores minReadySeconds in a Parallel set, and
          # no eviction heeds it.
          startupProbe:
            exec: { command: [tutti, --version] }
            initialDelaySeconds: {{ int $values.minReadySeconds }}
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 30
          # The container sees its own certificate and no other. Files mounted this way change only when it starts.
          volumeMounts:
            - { name: credentials, subPath: ca.pem, mountPath: /etc/tutti/credentials/worker/ca.pem, readOnly: true }
            - name: credentials
              subPathExpr: $(POD_NAME).pem
              mountPath: /etc/tutti/credentials/worker/own.pem
              readOnly: true
            - { name: data, mountPath: /var/lib/tutti }
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: {{ .Values.credentialsPrefix }}-worker }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tutti.metadata" $worker | nindent 2 }}
spec:
  maxUnavailable: {{ $values.maxUnavailable }}
  selector:
    matchLabels: {{- include "tutti.selector" $worker | nindent 6 }}
{{- if $values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "tutti.metadata" $worker | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }}-worker }
  minReplicas: {{ int $values.replicas }}
  maxReplicas: {{ int $values.autoscaling.maxReplicas }}
  metrics:
    # Replicas = the metric / averageValue.
    - type: External
      external:
        metric: { name: tutti_workers_for_cadence }
        target: { type: AverageValue, averageValue: {{ mul $values.autoscaling.targetPercent 10 }}m }
  behavior:
    # A worker that leaves makes others fetch its keys, so they leave late and few at a time.
    scaleDown:
      stabilizationWindowSeconds: 1800
      policies: [{ type: Percent, value: 5, periodSeconds: 300 }]
{{- end }}
