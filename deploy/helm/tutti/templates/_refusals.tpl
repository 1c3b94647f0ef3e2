{{/*
Refuses, before anything has changed, an upgrade that would fail half-way or leave a danger behind.
`lookup` asks the API server, so it finds nothing under `helm template`.
*/}}
{{- define "tutti.refusals" -}}
{{- $namespace := .Release.Namespace -}}

{{- range $component, $values := dict "coordinator" .Values.coordinators "ledger" .Values.ledger }}
{{- with lookup "apps/v1" "StatefulSet" $namespace (printf "%s-%s" $.Release.Name $component) }}
{{- $claim := (first .spec.volumeClaimTemplates).spec }}
{{- $size := $claim.resources.requests.storage }}
{{- $class := $claim.storageClassName | default "" }}
{{- $hasSize := has (toString $values.disk.size) (list $size (dig "metadata" "annotations" "tutti/disk-size" $size .)) }}
{{- if not (and $hasSize (eq $class ($values.disk.storageClass | default ""))) }}
{{- $problem := printf "%s has disks of %s and of the class %q, which Kubernetes lets no upgrade change." .metadata.name $size $class }}
{{- $cure := printf "Run `kubectl delete statefulset -n %s %s --cascade=orphan`, which keeps its pods and disks, and upgrade again." $namespace .metadata.name }}
{{- fail (printf "%s Nothing was changed. %s See \"Change a disk\" in docs/kubernetes.md." $problem $cure) }}
{{- end }}
{{- end }}
{{- end }}

{{- /* Only a chart from before join tokens has this. The stop is asked for last, so that nothing else prolongs it. */}}
{{- $earlierWorkers := lookup "apps/v1" "StatefulSet" $namespace (printf "%s-worker" .Release.Name) }}
{{- $steps := "Nothing was changed. See \"Upgrade from chart 0.2\" in docs/kubernetes.md." }}

{{- if and $earlierWorkers (eq (first $earlierWorkers.spec.template.spec.containers).image .Values.image.name) }}
{{- fail (printf "image.name is still %s, whose program cannot run this chart. Push the new image under another tag, and name that. %s" .Values.image.name $steps) }}
{{- end }}

{{- /* A new release may get its Secrets later. */}}
{{- range $role, $key := dict "coordinator" "join-tokens" "join" "join-token" }}
{{- $name := printf "%s-%s" $.Values.credentialsPrefix $role }}
{{- $secret := lookup "v1" "Secret" $namespace $name }}
{{- if and (or $secret $earlierWorkers) (not (dig "data" $key "" $secret)) }}
{{- fail (printf "Workers join by a token, so the Secret %s needs the entry %s, from `tutti credentials add-join-token`. Nothing was changed. See docs/kubernetes.md." $name $key) }}
{{- end }}
{{- end }}

{{- with lookup "v1" "ConfigMap" $namespace (printf "%s-ledger-init" .Release.Name) }}
{{- $problem := "With the ConfigMap that an earlier chart has left, a rollback could make a new ledger." }}
{{- fail (printf "%s Run `kubectl delete configmap -n %s %s`, and try again." $problem $namespace .metadata.name) }}
{{- end }}

{{- $earlierSets := list }}
{{- range list "coordinator" "ledger" }}
{{- $set := lookup "apps/v1" "StatefulSet" $namespace (printf "%s-%s" $.Release.Name .) }}
{{- if and $set (not (dig "metadata" "annotations" "tutti/chart" "" $set)) }}
{{- $earlierSets = append $earlierSets $set.metadata.name }}
{{- end }}
{{- end }}
{{- with $earlierSets }}
{{- $problem := "The running program cannot work beside the new one, so this upgrade takes a stop. All else is ready." }}
{{- $cure := printf "Run `kubectl delete statefulset -n %s %s --cascade=foreground`, which keeps their disks, and upgrade again." $namespace (join " " .) }}
{{- fail (printf "%s %s %s" $problem $cure $steps) }}
{{- end }}
{{- end }}
