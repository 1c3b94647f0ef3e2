# A worker whose clock said 1970 could not join

**Who found it.** An independent test of clocks.

**How it showed.** The worker found the coordinator's certificate "not valid yet".

**Cause.** Certificates are valid from 1975, which is their library's default.

**Fix.** The end that dials judges a certificate by a time of 1975 at the earliest. So does a worker's check that it still trusts a coordinator. An earlier date in new certificates would have left the stored ones as they were.

**Cost.** None. A clock that is behind has always accepted a certificate that has expired since.

**Test.** `a_worker_whose_clock_is_unset_joins`.
