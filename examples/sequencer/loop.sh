#!/usr/bin/env bash
# The whole loop on one machine: a sequencer fills batches, a cluster proves them, a chain settles them, and a stranger
# rebuilds the state from the chain's blobs. README.md says what to install. Usage: loop.sh NEW_FOLDER [SIZES]
set -euo pipefail
example=$(dirname "$(realpath "$0")")
mkdir "$1"
cd "$1"
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT

chain() { node "$example/chain/chain.js" "$@"; }
# Waits until the program that was started last has written these words to this file.
wait_for() { until grep -qs "$1" "$2"; do kill -0 $!; sleep 0.1; done; }

echo "== A cluster, with room for 6 payments in a batch, and a chain"
tutti up --dir cluster --curve bls12-381 --blobs --payments 6 --sizes "${2:-1}" --rows-log2 16 --workers 2 --threads 2 &
wait_for urls cluster/cluster.json
"$example/chain/node_modules/.bin/anvil" --hardfork osaka --port 0 --config-out anvil.json >anvil.log &
wait_for "Listening on" anvil.log
cluster_url=$(node -p 'require("./cluster/cluster.json").urls[0]')
RPC_URL=http://$(sed -n 's/^Listening on //p' anvil.log)
PRIVATE_KEY=$(node -p 'require("./anvil.json").private_keys[0]')
export RPC_URL PRIVATE_KEY

echo "== The sequencer has three blocks proven while they fill: a full one, an empty one and a part-full one"
sequencer rollup --curve bls12-381 make-up --blocks 0 --payments 0 # This writes only the genesis.
sequencer rollup --curve bls12-381 run --blobs --until 3 \
    --url "$cluster_url" --token-file cluster/credentials/token --key cluster/keys/verifying-keys.txt &
for payments in 6 0 3; do
    sequencer rollup --curve bls12-381 make-up --blocks 1 --payments $payments --fill-time 1
done
wait $!

echo "== The chain settles each proof together with its blobs"
tutti export-verifier --dir cluster --force --out Verifier.sol --settlement Settlement.sol
tutti payments rebuild --state genesis.state --genesis rollup/genesis.json >checkpoint.json
genesis_root=$(node -p 'require("./checkpoint.json").root')
contract=$(chain deploy Verifier.sol Settlement.sol "$genesis_root")
for block in 1 2 3; do
    chain settle "$contract" rollup/receipts/$block.json rollup/blobs/$block.blobs
done

echo "== A stranger, who has only the genesis and the contract's address, rebuilds the state"
unset PRIVATE_KEY
mkdir stranger
cp rollup/genesis.json stranger
cd stranger
chain fetch "$contract" blobs >files
settled=$(chain checkpoint "$contract" | tee settled.json)
end=$(node -p 'const { root, payments_hash } = require("./settled.json"); [root, payments_hash].join()')
rebuilt=$(xargs tutti payments rebuild --state state --genesis genesis.json --ends-at "$end" <files)
echo "The stranger has $rebuilt"
echo "The chain has    $settled"
[ "$rebuilt" = "$settled" ]
