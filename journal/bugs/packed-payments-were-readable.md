# Every user of the machine could read packed payments

## Who found it
An independent test of the proofs and their files.

## How it showed
Under the usual umask, the batch and the signed payments in `STATE.undo` had the mode 644. Those of an undone batch can still be packed.

## Cause
The packer of payments wrote them as ordinary files. The other packers and `generate` did not.

## Fix
Both are written for their owner alone, but an `--out` that exists keeps its mode. The first fix changed that mode too, which shut out a submitter in the file's group. Blobs are public, and the state and its undo records hold no signature, so they follow the umask.

## Cost
A program that reads the batch as another user needs a `chmod`.

## Test
`only_their_owner_can_read_packed_payments` and `pack_keeps_the_mode_of_its_output`.
