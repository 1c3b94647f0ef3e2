#!/usr/bin/env bash
# Sets up, packs and proves published circuits, such as: bench/circom/sizes.sh maci email rollup
# tests/js/real-circuits.js has the names. Compiling one at full size takes 2 to 5 minutes, the first time.
# Pin it to some cores with taskset. journal/circom.md has the runs that we made.
set -euo pipefail
tutti=${TUTTI:-target/release/tutti}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

timed() {
  /usr/bin/time -f "  $1: %e s, %U s of CPU, %M KiB" -o "$dir/time" "${@:2}" >"$dir/output" 2>&1 ||
    { cat "$dir/output"; exit 1; }
  cat "$dir/time"
}

for name in "$@"; do
  node tests/js/real-circuits.js "$name" target/circuits
  circuit=target/circuits/$name
  echo "$name"
  timed "setup without the key's points" \
    "$tutti" setup --dir "$dir/test" --circuit "$circuit.r1cs" --rows-log2 18 --insecure-test-keys
  grep -o 'takes [0-9]* rows' "$dir/output" | sed 's/^/  /'
  timed pack "$tutti" circom pack --dir "$dir/test" "$circuit.1.wtns" --out "$dir/batch"
  echo "  a batch of $(stat -c %s "$dir/batch") bytes, from a witness of $(stat -c %s "$circuit.1.wtns")"
  timed "prove, making real keys" "$tutti" prove --dir "$dir/real" "$circuit.r1cs" "$circuit.1.wtns"
  for _ in 1 2 3; do
    timed "prove again" "$tutti" prove --dir "$dir/real" "$circuit.r1cs" "$circuit.2.wtns"
  done
  rm -r "$dir/test" "$dir/real"
done
