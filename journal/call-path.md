# The cost of a call at an edge and a gateway

**Problem.** `action.toml` sends 208,000 calls a second through three gateway cores, so a call may cost a gateway about 2 µs. `capacity.toml` allows an edge 146 µs a player-second, and it took 200.

**How it was measured.** `perf record -e cpu-clock` for 4 s on one real edge and one real gateway, over TLS. The load was `action.toml` without its views, at 20,000 to 40,000 calls a second.
The machine had 32 virtual cores of an AMD EPYC, and other work kept its load between 30 and 140. Every server was short of processor time and had cold caches, so **absolute times here are too high, and only shares of a profile can be compared.**
Functions were sorted into parts by their names. The mirrors' upkeep and the kernel did not change, and serve as yardsticks. Neither target has been shown to be met.

## What the profiles said

We expected allocations, timers and system calls. A call made only one allocation at the gateway, for its name, and set no timer. No function of the path took 3%.
The time lay in the first function to touch each structure: the connection, the caller's claims, the row's route, the line's tail and the dispatch, which was a large entry in a hash table.
We took that for cache misses. The machine has no counters to confirm it. The edge looked the same: rustls's state, its keys, the session and its queue of calls.

## What changed

| Change | Before | After |
|---|---|---|
| Gateway: prefetching in batches of 16, dispatches in a slab, names without allocation, requests encoded without the hub's queue. These were not measured apart | The call path took 4.1 and 4.3 times the mirrors' upkeep | 2.6, 2.5 and 2.3 times |
| Edge: the next socket's TLS state and keys are prefetched during a system call, and sessions in batches | User code took 0.51, 0.45 and 0.53 of the kernel's time, and TLS alone 0.12 to 0.14 | 0.36 and 0.33, and TLS 0.08 to 0.09. A third run, with the short forms and at a load of 130, had 0.49 |
| A busy thread wakes at most 2,000 times a second | | Not measured. Starved threads woke less often than that anyway |
| Answers go past other clients' frames | An answer could wait behind 1,024 writes | It waits for about two flushes of 64. Shown by a test, and not timed |
| Bots nap for a fixed time, and prefetch | 1.10 cores for 1,000 bots | 1.06, while reading a quarter more packets. Context switches fell from 17% of their profile to 7% |

One more run of the old gateway refused most of its calls, and is left out of the first row. In absolute terms the call path went from 5.0 and 5.6 µs to about 4, without its share of copies and the kernel.
The later runs had fewer calls a second, and so smaller batches.

## Options not taken

- **A lane for answers in the link.** An answer could then overtake its own client's `Welcome`, `Game` or frame. A queue of sockets keeps each client's order without any rule. Its price is that an edge must hold back acknowledgements, since it now reads frames before it writes them.
- **Holding answers at the edge for the next frame.** The edge would have to guess when that comes, and the gateway knows.
- **Choosing CUBIC on the listening socket.** It would override the operator, for about 7% of the wire's cost. The guide mentions it instead.

## Next

- Time both workloads on an idle machine. The bench now reports µs a player-second for each role. Bots cost 710 to 1,060 µs a player-second without views, which is 7 to 11 cores for `action.toml`. Whether 20 cores of bots can drive `capacity.toml` is not known. Neither workload was run at full size.
- `memmove` is 8% of a gateway. About a third of it moves a request and its dispatch by value from queue to queue.
- A call still takes four lookups by hash, and its answer three. One slot number that the link and the connections share would remove three.
- rustls allocates once for each record in each direction, which is about 1% of an edge. The kernel is over two thirds, so only fewer packets can give much more.
