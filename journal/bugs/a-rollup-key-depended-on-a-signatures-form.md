# A rollup key depended on a signature's form

**Found by** an independent test of the programs that Tutti relies on.

**How it showed.** A signer that wrote v as 0 or 1 gave another key than one that wrote 27 or 28. Its user was told to sign up again, or could not pay.

**Cause.** The key was a hash of the signature's bytes, and a signature has four forms that recover the same account.

**Fix.** A new key comes from the form with a low s and a v of 27 or 28, which is what key files always gave. An account is sought under all four keys, the signer's own form first, and an operation is signed with the one that the contract has.

**Test.** "keep an account whose key came from any form of the signature", in `wallet/tests/records.test.ts`.

**Cost.** A program that called `deriveKey` with such a signer must take its old key from `deriveKeys`.
