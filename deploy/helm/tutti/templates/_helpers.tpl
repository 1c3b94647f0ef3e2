{{/* A template that takes a list wants the chart's context, then a component: coordinator, ledger or worker. */}}

{{- define "tutti.selector" -}}
app.kubernetes.io/name: tutti
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "tutti.metadata" -}}
{{- $root := index . 0 -}}
name: {{ $root.Release.Name }}-{{ index . 1 }}
namespace: {{ $root.Release.Namespace | quote }}
labels:
  {{- include "tutti.selector" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ $root.Release.Service }}
{{- end }}

{{/* A StatefulSet's metadata. The list goes on with the component's values. */}}
{{- define "tutti.setMetadata" -}}
{{ include "tutti.metadata" . }}
# For refusals.yaml. Kubernetes respells a claim's size, as 1024Mi to 1Gi, and a template cannot compare the two.
annotations: { tutti/disk-size: {{ (index . 2).disk.size | quote }} }
{{- end }}

{{/* The domain in which each of a component's pods has its own name. */}}
{{- define "tutti.domain" -}}
{{ (index . 0).Release.Name }}-{{ index . 1 }}.{{ (index . 0).Release.Namespace }}.svc
{{- end }}

{{/* Every pod of a component, with commas between. The list goes on with their count, and a format for each name. */}}
{{- define "tutti.addresses" -}}
{{- $addresses := list -}}
{{- range $pod := until (int (index . 2)) -}}
{{- $host := printf "%s-%s-%d.%s" (index $ 0).Release.Name (index $ 1) $pod (include "tutti.domain" $) -}}
{{- $addresses = append $addresses (printf (index $ 3) $host) -}}
{{- end -}}
{{ join "," $addresses }}
{{- end }}

{{- define "tutti.members" -}}
{{ include "tutti.addresses" (list . "ledger" (int .Values.ledger.members) "%s:7702") }}
{{- end }}

{{/* What all pods share. The list's second item is the component's values. */}}
{{- define "tutti.pod" -}}
automountServiceAccountToken: false
{{- with (index . 1).serviceAccountName }}
serviceAccountName: {{ . | quote }}
{{- end }}
# Service links are variables such as TUTTI_API_PORT, and Tutti takes its flags from TUTTI_*.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
imagePullSecrets: {{ toJson (index . 0).Values.image.pullSecrets }}
nodeSelector: {{ toJson (index . 1).nodeSelector }}
tolerations: {{ toJson (index . 1).tolerations }}
{{- end }}

{{/* What all containers share. The list's second item is the component's values. */}}
{{- define "tutti.container" -}}
name: tutti
image: {{ required "set image.name to the image that you pushed" (index . 0).Values.image.name | quote }}
resources: {{ toJson (index . 1).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "tutti.env" -}}
- { name: TUTTI_CREDENTIALS, value: /etc/tutti/credentials }
- { name: TUTTI_LOG_FORMAT, value: json }
{{- end }}

{{- define "tutti.keys" -}}
{{ printf "--keys=%s" (required "set keys to the key store's URL" .Values.keys) | quote }}
{{- end }}

{{- define "tutti.mounts" -}}
- { name: credentials, mountPath: /etc/tutti/credentials, readOnly: true }
- { name: data, mountPath: /var/lib/tutti }
{{- end }}

{{/* Puts a Secret's files into a folder of the credentials. The list is the context, that folder, and the files. */}}
{{- define "tutti.credentials" -}}
- secret:
    name: {{ (index . 0).Values.credentialsPrefix }}-{{ index . 1 }}
    items:
      {{- range slice . 2 }}
      - { key: {{ . }}, path: {{ index $ 1 }}/{{ . }} }
      {{- end }}
{{- end }}

{{/* A StatefulSet's claim, from a component's `disk`. */}}
{{- define "tutti.disk" -}}
- metadata: { name: data }
  spec:
    accessModes: [ReadWriteOnce]
    resources: { requests: { storage: {{ .size | quote }} } }
    {{- with .storageClass }}
    storageClassName: {{ . | quote }}
    {{- end }}
{{- end }}

{{/* No two pods of a component share a node, and they spread over zones where they can. */}}
{{- define "tutti.apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "tutti.selector" . | nindent 12 }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tutti.selector" . | nindent 8 }}
{{- end }}
