# One worker's certificate could fill a coordinator's memory and open files

## How it showed

1,000 connections with a revoked certificate made a coordinator grow by 1 GiB. A certificate that was not revoked took all of
its open files, so that `tutti revoke` got no answer.

## Cause

A greeting could be as large as any report, 1 MiB, and a lobby holds thousands. Once accepted, a name could have any number of links.

## Fix

A frame may have 4 KiB until the worker is accepted, so a revoked one costs what a stranger does, and is still told why it is
refused. A name keeps its latest three links. With only one, a worker that knows a coordinator by two addresses would cut
itself off for ever. The oldest gives way, so a dead process's link never shuts out its successor.

## Test

`a_worker_may_send_a_large_message_only_once_it_is_accepted` in `tutti-net`, and
`shares::a_workers_later_links_close_its_earlier_ones`, end to end.

## Cost

None.
