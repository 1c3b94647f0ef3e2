# `rewind` could not take the state forward after the first `pack`

**How it showed.** A `pack --genesis` died just after its seal. The batch was proven, and `rewind` said that there was no state.

**Cause.** The state's file is first written after the seal, and an undo record needs a state to apply to.

**Fix.** Before it packs, it saves the first state in `STATE.undo/genesis`, and `rewind` starts from that if the state has no file. It is deleted once the
state has one. Writing the state's own file early would have made a `pack` that failed refuse `--genesis` the next time.

**Test.** `a_rewind_takes_the_state_forward_though_its_first_packer_wrote_none`.

**Cost.** The first `pack` writes the state twice.
