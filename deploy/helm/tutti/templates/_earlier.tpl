{{/*
What a chart before 0.4 has left. Its ledger has another format, which `tutti ledger init` imports after a stop.
`lookup` asks the API server, so it finds nothing under `helm template`.
*/}}

{{/* Not empty if the release is still of such a chart, whether it runs or is stopped. */}}
{{- define "tutti.isEarlier" -}}
{{- with lookup "v1" "Service" .Release.Namespace (printf "%s-coordinator" .Release.Name) }}
{{- if not (dig "metadata" "annotations" "tutti/earlier-revisions" "" .) }}yes{{ end }}
{{- end }}
{{- end }}

{{/* The release's last revision of such a chart, or 0. */}}
{{- define "tutti.earlierRevisions" -}}
{{- if include "tutti.isEarlier" . }}{{ sub .Release.Revision 1 }}
{{- else }}
{{- $service := lookup "v1" "Service" .Release.Namespace (printf "%s-coordinator" .Release.Name) }}
{{- dig "metadata" "annotations" "tutti/earlier-revisions" "0" $service }}
{{- end }}
{{- end }}

{{/* Not empty while any disk of such a chart's ledger is left. Those outlast `helm uninstall` too. */}}
{{- define "tutti.hasEarlierDisks" -}}
{{- range $member := until 5 }}
{{- if lookup "v1" "PersistentVolumeClaim" $.Release.Namespace (printf "data-%s-ledger-%d" $.Release.Name $member) }}yes{{ end }}
{{- end }}
{{- end }}

{{/* Refuses to upgrade such a release until it is stopped. */}}
{{- define "tutti.refuseEarlier" -}}
{{- if include "tutti.isEarlier" . }}
{{- $steps := "Nothing was changed. See \"Upgrade from chart 0.3\" in docs/operating/kubernetes.md." }}
{{- with lookup "apps/v1" "Deployment" .Release.Namespace (printf "%s-worker" .Release.Name) }}
{{- if eq (first .spec.template.spec.containers).image $.Values.image.name }}
{{- fail (printf "image.name is still %s, whose program cannot run this chart. Push the new image under another tag, and name that. %s" $.Values.image.name $steps) }}
{{- end }}
{{- end }}
{{- range list "coordinator" "ledger" }}
{{- if lookup "apps/v1" "StatefulSet" $.Release.Namespace (printf "%s-%s" $.Release.Name .) }}
{{- $problem := "The ledger has a new format, so this upgrade takes a stop and an import. All else is ready." }}
{{- $cure := "Delete the coordinators' StatefulSet, copy a backup out of a member, delete the members' StatefulSet, upgrade again, and give that backup to `tutti ledger init`." }}
{{- fail (printf "%s %s %s" $problem $cure $steps) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
