# A dry run removed a queue

## Who found it
An independent test of the clients, and a review of the design.

## How it showed
`DELETE /v1/queues/default?dry_run=true` got 204, and the queue was gone. `?rewind=true&rewind_from=…`, with an underscore, rewound with no check, and `?at_least=99` got 200.
A stream with `Last-Event-ID: 3x` began again at id 1.

## Cause
Each route read the parameters that it knew, and only two refused the rest. The header was parsed with `.ok()`, so a malformed one counted as absent.

## Fix
One check in front of every route under `/v1` refuses a parameter that the route does not take, and lists those that it does (`api/parameters.rs`). A malformed `Last-Event-ID` gets 400.
`deny_unknown_fields` on each route's own type would have missed the routes that read no parameter at all, as the removal did.

## Cost
A client that adds a parameter of its own, as some do against caches, now gets 400.

## Test
`every_operation_takes_exactly_the_parameters_that_are_described` tries every name on every operation of docs/openapi.yaml.
