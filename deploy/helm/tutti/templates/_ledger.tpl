{{/* How many members the ledger has. A ledger cannot change that number, so one that exists decides it. */}}

{{/* Not empty if `lookup` reaches an API server. A namespace that is yet to be made has no account. */}}
{{- define "tutti.canLookUp" -}}
{{- if lookup "v1" "ServiceAccount" .Release.Namespace "default" }}yes
{{- else if lookup "v1" "Namespace" "" "kube-system" }}yes
{{- end }}
{{- end }}

{{/* The members of the ledger that exists, by its StatefulSet, or else by the disks that outlast it. Empty if none does. */}}
{{- define "tutti.existingMemberCount" -}}
{{- $name := printf "%s-ledger" .Release.Name -}}
{{- $count := "" -}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name -}}
  {{- /* Not by `replicas`, which is 0 while a ledger is stopped. */ -}}
  {{- range (first .spec.template.spec.containers).env -}}
    {{- if eq .name "TUTTI_MEMBERS" }}{{ $count = len (splitList "," .value) }}{{ end -}}
  {{- end -}}
{{- else -}}
  {{- range $member := until 5 -}}
    {{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (printf "data-%s-%d" $name $member) -}}
      {{- $count = ternary 3 5 (lt $member 3) -}}
    {{- end -}}
  {{- end -}}
{{- end -}}
{{ $count }}
{{- end }}

{{- define "tutti.memberCount" -}}
{{- $existing := include "tutti.existingMemberCount" . -}}
{{- $count := toString .Values.ledger.members -}}
{{- if not (has $count (list "auto" "3" "5")) -}}
  {{- fail "ledger.members must be 3, 5 or auto" -}}
{{- else if eq $count "auto" -}}
  {{- if not (include "tutti.canLookUp" .) -}}
    {{- fail "A tool that only renders the chart cannot see whether a ledger exists. Set ledger.members: to 5 for a new ledger, or to the number that yours has. An earlier chart's default was 3." -}}
  {{- end -}}
  {{- $count = $existing | default "5" -}}
{{- else if and $existing (ne $existing $count) -}}
  {{- fail (printf "ledger.members is %s, but this release's ledger has %s members, which no upgrade can change. Nothing was changed. Set ledger.members=auto, or see \"Go from three members to five\" in docs/kubernetes.md." $count $existing) -}}
{{- end -}}
{{ $count }}
{{- end }}

{{- define "tutti.members" -}}
{{ include "tutti.addresses" (list . "ledger" (include "tutti.memberCount" .) "%s:7702") }}
{{- end }}
