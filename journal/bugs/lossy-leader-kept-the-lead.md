# A leader that lost packets, or shared its processor, did not give way

**Who found it.** The measurements in [slow-leader.md](../slow-leader.md).

**How it showed.** With 5% of a leader's packets lost, or a fifth of a processor, saves were slower for as long as the fault lasted.

**Cause.** A probe took whichever members answered first, so it seldom waited for a lost packet. The two longest of ten samples were left out.
And the least gain of 40 ms was chosen to pay within one batch, however long a smaller loss had lasted.

**A first attempt failed.** It timed each member by itself, and had a leader keep a minute of samples, with none left out. If most of that minute was slow, a gain of 10 ms was enough.

- With 5% of the leading coordinator's packets lost, a standby took over after 76 s in one run. On a far more crowded host, none did within 130 s.
- A coordinator that ran for 4 ms in each 20 kept the lead for 130 s, in both runs. It waits 16 ms only at worst, and about 7 ms on average, which is near the differences between sound zones.

A review of the code then found that the lead would go round, so the attempt was taken out. A successor was judged by its last ten samples less the two longest, so that an old stall did not keep it from taking over.
If every node waits 200 ms in one sample of ten, each therefore has 51 ms as a leader, and 1 ms as a successor. Each standby would take over once a minute, and each guard would hand etcd's lead on every 5 s.

**Fix.** Each coordinator [compares its own links](../slow-leader.md#the-design), by the same figure over the same half minute, and most must agree.

**Cost.** If leading itself makes a coordinator answer 4 ms later, each standby takes over once an hour.

**Test.** `a_leader_that_loses_a_few_packets_gives_way` and `a_leader_with_a_fifth_of_a_processor_gives_way`. The first attempt passed both, so `only_a_leader_that_stays_far_slower_lags` has the case in which all lose packets.
