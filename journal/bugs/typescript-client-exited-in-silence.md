# The TypeScript client exited in silence behind a proxy

## Who found it
An independent test of the clients.

## How it showed
A TCP proxy whose coordinator was dead accepted a connection and closed it. Under Node 20 the client exited with 13, and never asked the other coordinators.

## Cause
That `fetch` stays pending, and the timer of `AbortSignal.timeout` does not keep Node running.

## Fix
The program keeps a timer of its own until it ends, so the timeout comes.

## Cost
Such a coordinator costs the client 30 s, once.

## Test
`a_closed_connection_does_not_end_the_typescript_client`.
