# A web page of another origin could POST with a token

## How it showed

A page that first sent `GET` to a worker's `revoke` URL, and then `POST`, revoked the worker from inside the firewall.

## Cause

The rule was left to the browser. It remembers the answer to the first preflight, and `POST` needs no permission of its own.

## Fix

The coordinator refuses any method but `GET` with 403, if the request's `Origin` is not its `Host`.

## Test

`tokens::a_web_page_of_another_origin_can_only_read`, end to end.

## Cost

A page that POSTs through a proxy of its own origin needs the proxy to keep `Host`, or to drop `Origin`.
