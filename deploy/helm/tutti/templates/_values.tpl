{{/* Refuses values that are wrong, or that an earlier chart had, and says what to set. */}}
{{- define "tutti.checkValues" -}}
{{- $archive := .Values.archive | default dict -}}
{{- $upgrade := "See \"Upgrade from chart 0.3\" in docs/operating/kubernetes.md." -}}

{{- if $archive.none }}
{{- fail (print "archive.none is gone: every ledger has an archive. Take it out, and set archive.members to 3 or 5, which needs no bucket and no archive.claim. " $upgrade) }}
{{- end }}
{{- if $archive.serveWithout }}
{{- fail (print "archive.serveWithout is gone: nothing is saved while the archive is down. Take it out. To outlast a bucket's outages, set archive.members, and make the bucket backup.url. " $upgrade) }}
{{- end }}
{{- /* `auto` was the default, which `--reuse-values` brings along. */}}
{{- if ne (toString (.Values.ledger.members | default "auto")) "auto" }}
{{- fail (print "ledger.members is gone: a bucket or a folder needs no members. Take it out (--set ledger.members=null), and set archive.members if you have neither. " $upgrade) }}
{{- end }}
{{- range concat .Values.coordinators.extraArgs .Values.ledger.extraArgs }}
{{- with regexFind "^--(no-archive|serve-without-archive|keep-outcomes|etcd|memory-mib)" (toString .) }}
{{- fail (printf "%s is gone. Take it out of extraArgs. %s" . $upgrade) }}
{{- end }}
{{- end }}
{{- range .Values.queues }}
{{- if hasKey . "keep-outcomes" }}
{{- fail (printf "keep-outcomes is gone, since the ledger keeps every outcome. Take it out of the queue %v." .name) }}
{{- end }}
{{- end }}

{{- if ne 1 (len (compact (list $archive.url $archive.claim (int $archive.members)))) }}
{{- fail "set one of archive.url, archive.claim and archive.members" }}
{{- end }}
{{- if not (has (toString ($archive.members | default 0)) (list "0" "3" "5")) }}
{{- fail "archive.members must be 3 or 5" }}
{{- end }}
{{- $backup := .Values.backup | default dict }}
{{- range $name, $place := dict "archive" $archive "backup" $backup }}
{{- if and $place.url (not (hasPrefix "s3://" $place.url)) }}
{{- fail (printf "%s.url must begin with s3://; for a folder, set %s.claim" $name $name) }}
{{- end }}
{{- end }}
{{- if and $backup.url $backup.claim }}
{{- fail "set at most one of backup.url and backup.claim" }}
{{- end }}
{{- if has (coalesce $backup.url $backup.claim) (compact (list $archive.url $archive.claim)) }}
{{- fail "the backup needs another place than the archive's" }}
{{- end }}

{{- if not (has (toString .Values.coordinators.replicas) (list "1" "3" "5")) }}
{{- fail "coordinators.replicas must be 1, 3 or 5. Most coordinators must run, so two could spare none: add a third" }}
{{- end }}
{{- if include "tutti.isTooSmall" .Values.coordinators.disk.size }}
{{- fail (print "coordinators.disk.size must be at least 10Gi, since each coordinator keeps a mirror of the ledger. " $upgrade) }}
{{- end }}
{{- end }}

{{/* Not empty if a disk of this size cannot hold a mirror. */}}
{{- define "tutti.isTooSmall" -}}
{{- if lt (int64 (include "tutti.bytes" .)) (int64 (include "tutti.bytes" "10Gi")) }}yes{{ end }}
{{- end }}
