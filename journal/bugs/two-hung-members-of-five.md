# Of five members, two that hang could keep the other three from starting

**How it showed.** In the guards' plan alone: after a stop of all, with members 0 and 2 hanging, each of a hundred rounds started one of the two.

**Cause.** A failed round counts against all who started in it, and [more against one whose etcd has ended](full-disk-keeps-the-ledger-down.md). An etcd that hangs does not
end. So the five took turns in a fixed order, in which some sets of three never came.

**Fix.** A tie between members that have failed is broken by their sessions, which are random and new in each round. The choice is still only among members that are safe to start.

**Test.** `plan::tests::of_five_any_two_that_hang_are_passed_over`.

**Cost.** None. It is still slow: one set of three in ten is the right one, and each round that hangs takes 30 s or more. Restarting the hung machines is quicker.
