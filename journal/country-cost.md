# What a gateway costs in the country

## The problem

Three quarters of the whole world's players are in the country: 150 to a zone, among 8,900 props. A live gateway cost about three times what a replay of its inputs did.

## Each step by itself

The live runs have 9,000 such players, one gateway of three threads, nine edge threads and TLS, on one busy machine. Every run made 14.2 frames a second.

| Step | Hub, µs a player-second | Workers | View p50 and p99, ms |
|---|--:|--:|---|
| Before | 87 | 124 | 45.1, 85.4 |
| The hub wakes twice a beat, and batches wait for their mirror's readers | 55 | 118 | 46.6, 86.3 |

The first of these changes only the hub's column, and the second only the workers'.
