#!/usr/bin/env bash
# Times snarkjs beside Tutti on one circuit, in turns, such as: bench/circom/snarkjs.sh rollup-small pot19.ptau
# The second argument is a prepared powers-of-tau file that is large enough. Every proof is verified.
set -euo pipefail
tutti=${TUTTI:-target/release/tutti}
snarkjs=(node --max-old-space-size=32768 tests/js/node_modules/snarkjs/build/cli.cjs)
circuit=target/circuits/$1
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

timed() {
  /usr/bin/time -f "$1: %e s, %U s of CPU, %M KiB" -o "$dir/time" "${@:2}" >"$dir/output" 2>&1 ||
    { cat "$dir/output"; exit 1; }
  cat "$dir/time"
}

node tests/js/real-circuits.js "$1" target/circuits
timed "tutti prove, making keys" "$tutti" prove --dir "$dir" "$circuit.r1cs" "$circuit.1.wtns"
for system in groth16 plonk; do
  timed "$system setup" "${snarkjs[@]}" $system setup "$circuit.r1cs" "$2" "$dir/$system.zkey"
  "${snarkjs[@]}" zkey export verificationkey "$dir/$system.zkey" "$dir/$system.json" >/dev/null
done
for _ in 1 2 3; do
  timed "tutti prove" "$tutti" prove --dir "$dir" "$circuit.r1cs" "$circuit.1.wtns"
  for system in groth16 plonk; do
    timed "$system prove" "${snarkjs[@]}" $system prove "$dir/$system.zkey" "$circuit.1.wtns" "$dir"/{proof,public}.json
    "${snarkjs[@]}" $system verify "$dir"/{$system,public,proof}.json >/dev/null
  done
done
