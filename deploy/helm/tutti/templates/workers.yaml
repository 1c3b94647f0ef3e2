{{- $worker := list . "worker" -}}
{{- $values := deepCopy .Values.workers -}}
{{- if not $values.disk.storageClass -}}
{{- $values = merge $values (dict "resources" (dict "requests" (dict "ephemeral-storage" $values.disk.size))) -}}
{{- end -}}
{{- $drainSeconds := int (dig "drainTimeout" 10 $values) -}}
{{- $readyFile := "/run/tutti/ready" -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tutti.metadata" $worker | nindent 2 }}
spec:
  # There is no `replicas`: the scaler alone sets the count, so no upgrade or rollback can reset it, or conflict over it.
  strategy:
    rollingUpdate:
      maxSurge: {{ dig "maxSurge" "10%" $values }}
      maxUnavailable: {{ $values.maxUnavailable }}
  minReadySeconds: {{ int $values.minReadySeconds }}
  selector:
    matchLabels: {{- include "tutti.selector" $worker | nindent 6 }}
  template:
    metadata: {{- include "tutti.podMetadata" (append $worker $values) | nindent 6 }}
    spec:
      {{- include "tutti.pod" (list . (include "tutti.quickToMove" $values | fromJson)) | nindent 6 }}
      serviceAccountName: {{ include "tutti.account" (append $worker $values) }}
      terminationGracePeriodSeconds: {{ add $drainSeconds 5 }}
      topologySpreadConstraints:
        - {{- include "tutti.overZones" $worker | nindent 10 }}
          # Each revision spreads by itself, or a rollout would end unevenly.
          matchLabelKeys: [pod-template-hash]
      containers:
        - {{- include "tutti.container" (list . $values) | nindent 10 }}
          args:
            - worker
            - {{ include "tutti.keys" . }}
            - --data-dir=/var/lib/tutti
            {{- if not $values.disk.storageClass }}
            - --disk={{ div (include "tutti.bytes" $values.disk.size) 1048576 }}
            {{- end }}
            - --coordinators={{ include "tutti.coordinators" . }}
            - --join-token-file=/etc/tutti/credentials/join-token
            - --host=$(NODE_NAME)
            - --zone=$(NODE_ZONE)
            - --drain-timeout={{ $drainSeconds }}
            - --ready-file={{ $readyFile }}
            - --memory={{ int $values.memory }}
            - --threads={{ int $values.threads }}
            {{- range $values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            {{- include "tutti.env" . | nindent 12 }}
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            # Kubernetes copies this label from the node. Where it does not, the zone is empty, which means none.
            - name: NODE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          {{- with .Values.keysSecret }}
          envFrom: [{ secretRef: { name: {{ . | quote }} } }]
          {{- end }}
          # Passes once the worker has joined and has its keys. So a rollout of workers that cannot do so goes no further.
          startupProbe:
            exec: { command: [sh, -c, "test -e {{ $readyFile }} || ! echo the worker has yet to join or to fetch its keys"] }
            periodSeconds: 3
            timeoutSeconds: 10
            failureThreshold: 1200
          volumeMounts: {{- include "tutti.mounts" "data" | nindent 12 }}
            - { name: run, mountPath: {{ dir $readyFile }} }
      volumes:
        - { name: run, emptyDir: {} }
        # Either kind of disk goes with its pod, and so ties no later pod to a node or a zone.
        - name: data
          {{- if $values.disk.storageClass }}
          ephemeral:
            volumeClaimTemplate:
              spec: {{- include "tutti.claim" $values.disk | nindent 16 }}
          {{- else }}
          # No sizeLimit: a worker goes by the free space that it sees, and a limit would have it evicted.
          emptyDir: {}
          {{- end }}
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsPrefix }}-join
            defaultMode: 0440
            items:
              - { key: ca.pem, path: worker/ca.pem }
              - { key: join-token, path: join-token }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "tutti.metadata" $worker | nindent 2 }}
spec:
  # A rollout may do with none unavailable, but a node's drain cannot.
  maxUnavailable: {{ ternary 1 $values.maxUnavailable (has (toString $values.maxUnavailable) (list "0" "0%")) }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "tutti.selector" $worker | nindent 6 }}
