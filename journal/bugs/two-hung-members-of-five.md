# Of five members, two that hang could keep the other three from starting

**How it showed.** In the guards' plan alone: after a stop of all, with members 0 and 2 hanging, each of a hundred rounds started one of the two.

**Cause.** A failed round counts against all who started in it, and [more against one whose etcd has ended](full-disk-keeps-the-ledger-down.md). An etcd that hangs does not
end. So the five took turns in a fixed order, in which some sets of three never came.

**Fix.** A tie between members that have failed is broken by their sessions, which are random and new in each round. The choice is still only among members that are safe to start.

That alone left it to chance: one set of three in ten is the right one, and each round that hangs takes 30 s or more. So a guard that gives a round up now asks its etcd for its version, which etcd tells
with no quorum. If none comes, the guard reports that its etcd hangs, and the round counts four times against it. The plan itself is unchanged, so guards of earlier releases agree on it.

**Test.** `plan::tests::of_five_any_two_that_hang_are_passed_over`, and with real members `two_members_that_hang_are_named_and_passed_over`.

**Cost.** Each round with a member that hangs takes 30 s, and up to 2 s for the question. An etcd that tells its version, yet does no work, is still passed over only by lot.
