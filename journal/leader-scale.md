# A leader for thousands of machines

## The roofline

Written before any change. A slice has 17 reports and 5 orders, and ten of its replies are compressed points.

| Work | Least cost | 4,096 slices on 512 machines | 32,768 on 4,000 | Shared by threads? |
|---|---|---|---|---|
| Bookkeeping | 0.5 µs a report or order: a few cache misses | 45 ms | 0.36 s | no, but reports overlap the arithmetic |
| Of that, orders at the rounds' starts | | 10 ms | 80 ms | no, and workers wait |
| Sockets and TLS, a packet for each report | 5 µs a packet | 0.36 s | 2.9 s | yes |
| The same, with 22 packets for each machine | | 56 ms | 0.44 s | yes |
| Square roots of points | 2 µs each | 80 ms | 0.66 s | yes, and they can overlap |
| `Hy` and the openings: MSMs of 18 points a slice, and 19 NTTs of 8 | 30 µs a slice | 0.12 s | 1 s | yes, but workers wait |

With eight free cores, the wait can come within about 30 ms of the arithmetic for 4,096 slices, and 0.2 s for 32,768.
