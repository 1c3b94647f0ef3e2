#!/usr/bin/env bash
# usage: share.sh TUTTI STEP.r1cs INPUTS.json [PACK'S FLAGS]
# One machine's share of 2^30 rows on 512 cores: from the inputs' file to the receipt, on one worker with one thread.
# INPUTS.json has the first state and then one step on each line. With examples/circom-rollup, 63 steps are 2^21 rows.
set -euo pipefail
tutti=$1 r1cs=$2 inputs=$3
shift 3
dir=$(mktemp -d)
trap '"$tutti" down --dir "$dir" >/dev/null 2>&1; rm -r "$dir"' EXIT
"$tutti" up --dir "$dir" --circuit "$r1cs" --steps $(($(wc -l <"$inputs") - 1)) --rows-log2 18 \
  --workers 1 --threads 1 --worker-memory 3200 --detach >"$dir/up.log" 2>&1
worker=$(python3 -c 'import json, sys; print(*(p["pid"] for p in json.load(sys.stdin)["processes"] if p["role"] == "worker"))' <"$dir/cluster.json")

# The CPU time of some processes so far, in hundredths of a second.
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'; }
# shellcheck disable=SC2046
executor_ticks() { ticks $(cat /proc/"$worker"/task/*/children); }

for batch in 1 2 3 4; do
  worker_before=$(ticks "$worker") executor_before=$(executor_ticks)
  TIMEFORMAT='%R s, with %U + %S of CPU'
  packing=$({ time "$tutti" circom pack --dir "$dir" "$inputs" --out "$dir/batch" "$@" >/dev/null; } 2>&1)
  TIMEFORMAT='%R s'
  proving=$({ time "$tutti" submit --dir "$dir" "$dir/batch" --wait --rewind --idempotency-key "$batch" >/dev/null 2>&1; } 2>&1)
  echo "$(wc -c <"$dir/batch") B; pack $packing; receipt after $proving more;" \
    "prover $((10 * ($(ticks "$worker") - worker_before))) ms, executor $((10 * ($(executor_ticks) - executor_before))) ms of CPU;" \
    "load $(cut -d' ' -f1 /proc/loadavg)"
done
