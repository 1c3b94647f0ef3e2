# The wrong manifest on one mirror got every worker refused

## How it showed

The next set's manifest was copied over the current one on the first mirror, and the second was sound. At the switch of keys every
worker was refused, until each was restarted by hand.

## Cause

A worker read the manifest from the first mirror that had any, and named it in its handshake.

## Fix

A worker reads only [the manifests whose digests its leader names](../changing-keys.md#where-the-new-keys-are), and the handshake has
no keys in it. A mirror whose copy has another digest is
[passed over](../placement.md#a-folder-that-hangs-and-a-mirror-with-another-sets-manifest).

## Test

`the_next_manifest_copied_over_the_current_one_on_one_mirror_stops_no_worker`, in
`crates/tutti/tests/end_to_end/changing_keys.rs`, and `a_manifest_comes_from_whichever_mirror_has_its_digest`, in
`crates/keys/tests/keys.rs`.

## Cost

The workers' protocol. A worker with the wrong store is no longer refused: it joins, and says that it cannot open the keys.
