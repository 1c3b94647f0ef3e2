{{/*
Refuses, before anything has changed, an upgrade that would fail half-way or leave a danger behind.
`lookup` asks the API server, so it finds nothing under `helm template`.
*/}}
{{- $namespace := .Release.Namespace -}}

{{- range $component, $values := dict "coordinator" .Values.coordinators "ledger" .Values.ledger "worker" .Values.workers }}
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

{{- with lookup "v1" "ConfigMap" $namespace (printf "%s-ledger-init" .Release.Name) }}
{{- $problem := "With the ConfigMap that an earlier chart has left, a rollback could make a new ledger." }}
{{- fail (printf "%s Run `kubectl delete configmap -n %s %s`, and try again." $problem $namespace .metadata.name) }}
{{- end }}
