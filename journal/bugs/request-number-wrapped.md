# `rollup pack` read a request's number modulo 2^32

**Who found it.** An independent test of the packer.

**How it showed.** Request 4294967296 was packed as request 0.

**Cause.** A cast.

**Fix.** Such a number is refused.

**Cost.** None.

**Test.** `a_request_whose_number_skips_2_to_the_32_is_refused`.
