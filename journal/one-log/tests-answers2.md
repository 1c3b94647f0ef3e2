# A test of the order of uploads that was replaced

| Old test | New test, or the mechanism that is gone |
|---|---|
| `a_post_overtakes_none_that_ended_before_it`, an expected failure on batches that do not chain | `a_chained_post_overtakes_none_that_ended_before_it`, with the same pause. [No order is possible](../bugs/ids-out-of-order.md) for batches that do not chain, and none is promised |
