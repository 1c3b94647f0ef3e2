{{/*
A template that takes a list wants the chart's context, then a component, such as coordinator, ledger or worker.

`helm upgrade --reuse-values` puts the installed chart's defaults in place of values.yaml. So a value that an earlier
chart lacked must work when it is missing, and `dig` repeats its default.
*/}}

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

{{/* A quantity, such as 10Gi, in bytes. */}}
{{- define "tutti.bytes" -}}
{{- $number := regexFind "^[0-9.]+(e[+]?[0-9]+)?" (toString .) -}}
{{- $units := dict "" 1 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "Ki" 0x400 "Mi" 0x100000 "Gi" 0x40000000 "Ti" 0x10000000000 -}}
{{- $unit := get $units (trimPrefix $number (toString .)) -}}
{{- if not (and $number $unit) }}{{ fail (printf "%v is no size of a disk, such as 10Gi" .) }}{{ end -}}
{{ mulf $number $unit | int64 }}
{{- end }}

{{/* Not empty if `lookup` reaches an API server. A namespace that is yet to be made has no account. */}}
{{- define "tutti.canLookUp" -}}
{{- if lookup "v1" "ServiceAccount" .Release.Namespace "default" }}yes
{{- else if lookup "v1" "Namespace" "" "kube-system" }}yes
{{- end }}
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

{{- define "tutti.urls" -}}
{{ include "tutti.addresses" (list . "coordinator" .Values.coordinators.replicas "https://%s:7700") }}
{{- end }}

{{- define "tutti.coordinators" -}}
{{ include "tutti.addresses" (list . "coordinator" .Values.coordinators.replicas "%s:7701") }}
{{- end }}

{{/* The fleet at its largest. */}}
{{- define "tutti.workersMax" -}}
{{- $autoscaling := .Values.workers.autoscaling -}}
{{- if or $autoscaling.enabled $autoscaling.external }}{{ int $autoscaling.maxReplicas }}
{{- else }}{{ int .Values.workers.replicas }}
{{- end }}
{{- end }}

{{/* A pod's metadata. The list goes on with the component's values. */}}
{{- define "tutti.podMetadata" -}}
labels: {{ merge (include "tutti.selector" . | fromYaml) ((index . 2).podLabels | default dict) | toJson }}
annotations: {{ (index . 2).podAnnotations | default dict | toJson }}
{{- end }}

{{/* The name of a component's service account. The list goes on with the component's values. */}}
{{- define "tutti.account" -}}
{{ (index . 2).serviceAccountName | default (printf "%s-%s" (index . 0).Release.Name (index . 1)) | quote }}
{{- end }}

{{/* The values, as JSON, of a small pod that runs wherever coordinators may. */}}
{{- define "tutti.besideCoordinators" -}}
{{- $values := pick .Values.coordinators "nodeSelector" "tolerations" "priorityClassName" "podLabels" -}}
{{ set $values "resources" (dict "requests" (dict "cpu" "100m" "memory" "64Mi")) | toJson }}
{{- end }}

{{/* A component's values, as JSON, such that a pod on a silent node is replaced after 30 s, and not five minutes. */}}
{{- define "tutti.quickToMove" -}}
{{- $tolerations := .tolerations | default list -}}
{{- range list "node.kubernetes.io/unreachable" "node.kubernetes.io/not-ready" -}}
{{- $tolerations = append $tolerations (dict "key" . "operator" "Exists" "effect" "NoExecute" "tolerationSeconds" 30) -}}
{{- end -}}
{{ set (deepCopy .) "tolerations" $tolerations | toJson }}
{{- end }}

{{/* What all pods share. The list's second item is the component's values. */}}
{{- define "tutti.pod" -}}
automountServiceAccountToken: false
{{- with (index . 1).priorityClassName }}
priorityClassName: {{ . | quote }}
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

{{/* The credentials, and the volume of the given name as the data folder. */}}
{{- define "tutti.mounts" -}}
- { name: credentials, mountPath: /etc/tutti/credentials, readOnly: true }
- { name: {{ . }}, mountPath: /var/lib/tutti }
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

{{/* The spec of a claim, from a component's `disk`. */}}
{{- define "tutti.claim" -}}
accessModes: [ReadWriteOnce]
resources: { requests: { storage: {{ .size | quote }} } }
{{- with .storageClass }}
storageClassName: {{ . | quote }}
{{- end }}
{{- end }}

{{/* A StatefulSet's claims. The list is their name, and the component's `disk`. */}}
{{- define "tutti.disk" -}}
- metadata: { name: {{ index . 0 }} }
  spec: {{- include "tutti.claim" (index . 1) | nindent 4 }}
{{- end }}

{{/* A component's pods spread evenly over the zones that have room. */}}
{{- define "tutti.overZones" -}}
topologyKey: topology.kubernetes.io/zone
maxSkew: 1
whenUnsatisfiable: ScheduleAnyway
labelSelector:
  matchLabels: {{- include "tutti.selector" . | nindent 4 }}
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
  - {{- include "tutti.overZones" . | nindent 4 }}
{{- end }}
