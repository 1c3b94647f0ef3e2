#!/usr/bin/env bash
# One line of figures for a local cluster, such as: bench/crowd.sh --workers 1000 --slices 1024 --batches 2
# The flags are those of `tutti bench`. journal/local-cluster.md has the runs that we made.
set -euo pipefail
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
"${TUTTI:-target/release/tutti}" bench --dir "$dir" "$@" >"$dir/report" 2>&1 || { tail -n 5 "$dir/report"; exit 1; }

echo "$*"
awk '/was ready in/ { printf "  ready %s s", $6 }
     /warm-up/      { printf ", first %s s", $2 }
     /^combining/   { printf ", combining %s ms", $2 }
     /^duplicate/   { printf ", duplicate %s", $2 }
     /^pace/        { printf ", pace %s s", $5 }
     /^by the/      { printf ", slice %s ms, coordinators %s ms", $4, $11 }
     /at its peak/  { printf ", MiB %s to %s", $1, $9 }
     /^wait/        { printf ", wait %s to %s s", $3, $6 }' "$dir/report"
terms=$(cat "$dir"/logs/coordinator-*.log | grep -c 'INFO leading' || true)
echo ", terms $terms, resent $(grep -c 'refused' "$dir/report" || true), disk $(du -sh "$dir" | cut -f1)"
