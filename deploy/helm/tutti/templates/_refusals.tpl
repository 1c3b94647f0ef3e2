{{/*
Refuses, before anything has changed, an upgrade that would fail half-way or leave a danger behind. A stop is asked for
last, so that nothing else prolongs it. `lookup` asks the API server, so it finds nothing under `helm template`.
*/}}
{{- define "tutti.refusals" -}}
{{- $namespace := .Release.Namespace -}}
{{- $name := .Release.Name -}}

{{- /* A new release may get its Secrets later. */}}
{{- range $role, $key := dict "coordinator" "join-tokens" "join" "join-token" }}
{{- $secretName := printf "%s-%s" $.Values.credentialsPrefix $role }}
{{- $secret := lookup "v1" "Secret" $namespace $secretName }}
{{- if and (or $secret (include "tutti.isEarlier" $)) (not (dig "data" $key "" $secret)) }}
{{- fail (printf "Workers join by a token, so the Secret %s needs the entry %s, from `tutti credentials add-join-token`. Nothing was changed. See docs/operating/kubernetes.md." $secretName $key) }}
{{- end }}
{{- end }}

{{- $small := list }}
{{- range $pod := until (int .Values.coordinators.replicas) }}
{{- with lookup "v1" "PersistentVolumeClaim" $namespace (printf "data-%s-coordinator-%d" $name $pod) }}
{{- if include "tutti.isTooSmall" .spec.resources.requests.storage }}{{ $small = append $small .metadata.name }}{{ end }}
{{- end }}
{{- end }}
{{- with $small }}
{{- $patch := dict "spec" (dict "resources" (dict "requests" (dict "storage" $.Values.coordinators.disk.size))) | toJson }}
{{- $cure := printf "Run `kubectl patch pvc -n %s %s -p '%s'`, and upgrade again." $namespace (join " " .) $patch }}
{{- fail (printf "The coordinators' disks are too small for their mirrors. Nothing was changed. %s See \"Upgrade from chart 0.3\" in docs/operating/kubernetes.md." $cure) }}
{{- end }}

{{- include "tutti.refuseEarlier" . }}

{{- $archiveSteps := "Nothing was changed. See \"Change the archive\" in docs/operating/kubernetes.md." }}
{{- with lookup "apps/v1" "StatefulSet" $namespace (printf "%s-coordinator" $name) }}
{{- $inUse := dig "metadata" "annotations" "tutti/archive" "" . }}
{{- if ne $inUse (include "tutti.archiveName" $) }}
{{- fail (printf "The archive is %s, and changing it takes a stop. %s" $inUse $archiveSteps) }}
{{- end }}
{{- end }}

{{- /* By their disks, which outlast a stop. */}}
{{- $members := 0 }}
{{- range $member := until 5 }}
{{- if lookup "v1" "PersistentVolumeClaim" $namespace (printf "member-%s-ledger-%d" $name $member) }}
{{- $members = ternary 3 5 (lt $member 3) }}
{{- end }}
{{- end }}
{{- if and $members (.Values.archive).members (ne $members (int .Values.archive.members)) }}
{{- fail (printf "The disks of %d members are left, and members cannot change their number. %s" $members $archiveSteps) }}
{{- end }}

{{- range $component, $values := dict "coordinator" .Values.coordinators "ledger" .Values.ledger }}
{{- with lookup "apps/v1" "StatefulSet" $namespace (printf "%s-%s" $name $component) }}
{{- $claim := (first .spec.volumeClaimTemplates).spec }}
{{- $size := $claim.resources.requests.storage }}
{{- $class := $claim.storageClassName | default "" }}
{{- $hasSize := eq (include "tutti.bytes" $size) (include "tutti.bytes" $values.disk.size) }}
{{- if not (and $hasSize (eq $class ($values.disk.storageClass | default ""))) }}
{{- $problem := printf "%s has disks of %s and of the class %q, which Kubernetes lets no upgrade change." .metadata.name $size $class }}
{{- $cure := printf "Run `kubectl delete statefulset -n %s %s --cascade=orphan`, which keeps its pods and disks, and upgrade again." $namespace .metadata.name }}
{{- fail (printf "%s Nothing was changed. %s See \"Change a disk\" in docs/operating/kubernetes.md." $problem $cure) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
