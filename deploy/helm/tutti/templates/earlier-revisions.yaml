{{- /*
The program of a chart before 0.4 would go on from the ledger as it was before the import, and give ids out again. No chart
can refuse a rollback, so an upgrade that has succeeded drops those revisions from Helm's history.
Each hook has the name of one revision's Secret, which Helm deletes to make way for the hook. Helm then deletes the hook too.
*/}}
{{- range $revision := untilStep 1 (int (min .Release.Revision (add1 (include "tutti.earlierRevisions" .)))) 1 }}
{{- with lookup "v1" "Secret" $.Release.Namespace (printf "sh.helm.release.v1.%s.v%d" $.Release.Name $revision) }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .metadata.name }}
  namespace: {{ $.Release.Namespace | quote }}
  annotations:
    helm.sh/hook: post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
{{- end }}
{{- end }}
