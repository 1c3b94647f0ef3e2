# `/metrics` showed every queue to every tenant

## How it showed

With no token, or with one for another queue, `/metrics` gave each queue's name, its counts and its proofs' times.

## Cause

The route needs no token, and its series gained the label `queue`. The documents said to keep it from tenants, who use the same port.

## Fix

Once there is a queue other than `default`, the series that name a queue are shown only to a token for all queues. Others get the
fleet's figures, and `tutti_queues_withheld 1`. An alert fires on that, so that the queues' alerts never go quiet unnoticed.

## Test

`queues::only_a_token_for_all_queues_finds_them_in_the_metrics`, end to end.

## Cost

With several queues, Prometheus needs a token.
