# A leader that lost packets, or shared its processor, did not give way

**Who found it.** The measurements in [slow-leader.md](../slow-leader.md).

**How it showed.** With 5% of a leader's packets lost, or a fifth of a processor, saves were slower for as long as the fault lasted.

**Cause.** A probe took whichever members answered first, so it seldom waited for a lost packet. The two longest of ten samples were left out.
And the least gain of 40 ms was chosen to pay within one batch, however long a smaller loss had lasted.

**Fix.** Each member is timed by itself (`ledger/src/store/gauge.rs`). A leader also keeps a minute of samples, and leaves none out. If most of that minute, and its last 12 s, were slow, a gain of 10 ms will do (`ledger/src/delay.rs`).
The leader must still be four times slower. A successor is judged by its last seconds alone, so that an old stall does not keep it from taking over.

With real processes and 5% of the leading coordinator's packets lost, a standby took over after 76 s in one run. In a run on a far more crowded host, none did within 130 s.

**The attempt failed for a shared processor.** A coordinator that ran for 4 ms in each 20 kept the lead for 130 s, in both runs. The likely cause is that it waits 16 ms only at worst, and about 7 ms on average.
A least gain below that would be near the differences between sound zones. `a_leader_whose_waits_for_the_processor_vary_gives_way` is expected to fail.

**Cost.** Such a leader gives way only after about a minute. An election in etcd can begin that minute again.

**Test.** `a_leader_that_loses_a_few_packets_gives_way` and `a_leader_with_a_fifth_of_a_processor_gives_way`. `a_slow_spell_that_has_passed_counts_for_nothing` is their control.
