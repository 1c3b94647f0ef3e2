# The first verifying key got 503 while new workers waited for the other coordinators

**Who found it.** CI, in the fault harness's short run. That run had passed many times on the same code.

**How it showed.** `GET /v1/key?digest=…` for the cluster's first key got 503, which said that two workers also dial other coordinators. The API's page says that this key is given even while the ledger is out of reach.
Only that line of the run was kept. Its time fits the restart of every node.

**Cause.** A new worker serves no replicated ledger until it [knows the ledgers of most coordinators](stray-ledger-denied-a-saved-batch.md). A coordinator that has just started names its ledger before it has read its roster, so for a moment such a worker waits.
A coordinator whose workers all wait rightly answers nothing from its ledger. But the gate made two checks, "has started" and "is served", and the routes of the keys were let past only the first.

**Fix.** The two are one check, `check_may_answer`, which those routes make for every key but the first. A key that is asked for by its digest is the same whichever ledger is the cluster's.

**Other places.** `/v1/verifying-keys` had the same mistake. The routes outside `/v1` pass neither check. The gate's other refusal, for an unfit coordinator, is only of batches.

**Cost.** None.

**Test.** `a_new_worker_serves_a_replicated_ledger_only_if_most_of_its_coordinators_keep_it` holds a worker in that wait, and asks both routes. It gets 503 without the fix.
