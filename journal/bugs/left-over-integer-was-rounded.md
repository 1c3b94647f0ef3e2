# `circom pack --left-over` rounded a step's large integer

**How it showed.** A step that did not fit had `100000000000000000001`. `pack` succeeded, and the file had `1e+20`.

**Cause.** The JSON parser reads an integer above 2^64 as a float. A step that fits is refused for that, but the others were written unchecked.

**Fix.** Such a step is refused whether it fits or not, before the seal, and the error says to give the value as a string.
Such an integer is [now read exactly](inputs-were-guessed.md), and the file has it as a string.

**Test.** `a_left_over_steps_large_integer_is_not_rounded`, in `crates/circom/tests/circom/steps.rs`.

**Cost.** That batch fails, where the next one did.
