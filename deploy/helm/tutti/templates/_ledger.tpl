{{/* Where the ledger's copies are, and how their pods take turns to stop. */}}

{{/* Every member, with commas between. Empty if the archive is a bucket or a folder. */}}
{{- define "tutti.members" -}}
{{ include "tutti.addresses" (list . "ledger" (.Values.archive).members "%s:7702") }}
{{- end }}

{{/* Differs between any two archives. */}}
{{- define "tutti.archiveName" -}}
{{- with .Values.archive -}}
{{ if .url }}{{ .url }}{{ else if .claim }}the claim {{ .claim }}{{ else }}{{ int .members }} members{{ end }}
{{- end -}}
{{- end }}

{{/* The variables that name the archive and the mirrors. */}}
{{- define "tutti.copies" -}}
- { name: TUTTI_COORDINATORS, value: {{ include "tutti.coordinators" . | quote }} }
{{- if (.Values.archive).members }}
- { name: TUTTI_MEMBERS, value: {{ include "tutti.members" . | quote }} }
{{- else }}
- { name: TUTTI_ARCHIVE, value: {{ (.Values.archive).url | default "/mnt/tutti-archive" | quote }} }
{{- end }}
{{- end }}

{{/* The `envFrom`, as JSON, of a pod that uses the archive or the backup. */}}
{{- define "tutti.archiveSecrets" -}}
{{- $sources := list -}}
{{- range compact (list .Values.keysSecret (.Values.archive).secret) -}}
{{- $sources = append $sources (dict "secretRef" (dict "name" .)) -}}
{{- end -}}
{{ toJson $sources }}
{{- end }}

{{/* The claims of the archive and the backup, as JSON, by their volumes' names. Each is mounted at /mnt/tutti-NAME. */}}
{{- define "tutti.sharedClaims" -}}
{{- $claims := dict -}}
{{- with (.Values.archive).claim }}{{ $_ := set $claims "archive" . }}{{ end -}}
{{- with (.Values.backup).claim }}{{ $_ := set $claims "backup" . }}{{ end -}}
{{ toJson $claims }}
{{- end }}

{{/*
From Kubernetes 1.37, a rollout deletes at once every old pod of a Parallel set that is not ready. So no pod's readiness
may depend on another pod, and a rollout goes on as soon as a new pod's own disk and port work. The next pod therefore
waits, for up to two minutes, until the other copies have caught up. The argument is the pod's own address. It takes a
shell, since Kubernetes expands no variables in a hook.
*/}}
{{- define "tutti.waitToStop" -}}
preStop:
  exec: { command: [sh, -c, "exec tutti ledger await-others {{ . }} --timeout=120"] }
{{- end }}

{{/* That wait, and the usual half a minute. */}}
{{- define "tutti.timeToStop" -}}
terminationGracePeriodSeconds: 150
{{- end }}
