# One bad bit in a real bucket stopped the ledger, or a restore

**Who found it.** An independent test with SeaweedFS.

**How it showed.** The server answered 200 for that object, and broke the body off, each time. The whole bucket then counted as down, for good.

**Cause.** A bucket never called an object damaged.

**Fix.** An object whose body breaks off at the same byte four times in a row is damaged, and is mended like any other. It is never absent.

**Cost.** A broken read is made up to four times.

**Test.** `an_object_is_damaged_only_if_its_body_always_breaks_off_at_the_same_byte`.
