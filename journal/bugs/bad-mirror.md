# One bad mirror killed coordinators, or kept nodes from starting

## How it showed

Beside a sound mirror, another could kill a running coordinator with a manifest of 64 MiB or an error page with no end. With
one flipped bit in its `format`, or with other keys, it kept nodes from starting. A folder that hung blocked whoever opened
the store.

## Cause

A manifest could take a hundred times its length to parse, and an error page was read whole. An object of unknown length was
held up to 2 GiB, twice, before its hash was known. A wrong format ended the whole read, and not one mirror's attempt.
Opening a folder resolved its path.

## Fix

- A manifest has at most 32 MiB, and its values are counted before it is parsed. The watch reads at most twice the true length.
- Only 2 KiB of an error page is read. A ceremony's read stops at the length that it expects.
- At most 64 MiB of an object is held before it has passed its hash, unless its length is known. A download that lasts 30 s is hedged.
- Another format is that mirror's trouble. A node keeps to the manifest that it had while any mirror has it, or does not answer.
- A coordinator with an empty disk cannot tell another cluster's manifest from its own, and used to exit when the ledger refused it. It
  now looks in every mirror for the ledger's keys, keeps that manifest as its own, and restarts in place.
- Opening a mirror touches no file system. A folder is read on threads of the store's own, so a refused thread is an error, not a panic.

## Test

In `crates/keys/tests/keys.rs`: `a_manifest_that_would_fill_the_memory_is_not_parsed`,
`an_error_page_is_not_read_to_its_end`, `a_mirror_with_another_format_is_named_and_passed_over`,
`a_node_keeps_to_its_keys_when_one_mirror_has_others` and `a_runtime_that_is_refused_a_thread_does_not_panic_in_a_read`.
For other keys, also `a_node_keeps_to_its_keys_when_one_mirror_has_others_and_the_rest_are_down`, and end to end
`a_coordinator_with_no_manifest_of_its_own_passes_over_a_mirror_with_another_clusters_keys`. For a hung mount,
`opening_a_store_does_not_look_at_its_folder` and `a_folder_that_hangs_is_named_and_passed_over`.

## Cost

A circuit's file or a coordinator's key of over 64 MiB is downloaded twice. A manifest holds about 500,000 slices, or 100,000
of a circom circuit. A folder whose name ends in a comma can no longer hold a store.
A coordinator that is given a new ledger and new keys at the old places, but keeps its disk, keeps to its old keys
while a mirror is down.
