# The ledger's guide left the guards' port closed to coordinators

**How it showed.** The guide said that 7704 is for the other members. But coordinators ask each guard there how much room is left.
Behind a firewall that followed the guide, they would never learn that the ledger is nearly full.

**Cause.** The guide was wrong. The Helm chart's network policy was right.

**Fix.** [The table of ports](../../docs/concepts/security.md#ports) says who needs each.

**Test.** None, since only words changed. `cargo xtask deploy-test chart` runs a cluster behind those rules.

**Cost.** None.

**Found by** reading the code.
