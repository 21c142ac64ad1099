# Shorter waits in a node

## The problem

Among [400,000 players](where-the-time-goes.md), 80 ms passed between a gateway sending a call and the change reaching a mirror. The median node had 23 writers, 8,600 calls, 920 entries, 210 syncs and 4,160 writes a second.
Its rounds were 32 ms in 60% of the samples and 16 ms in nearly all the rest.

One machine cannot run such nodes. It has too few cores and no slow network, and beside builds `world.toml` had a median acknowledgement of 233 ms.
So `crates/node/examples/rounds.rs` runs real node cores and their load controllers on a virtual clock, where each request, entry, write, read and sync has a price. We set the prices from that run's counts and threads' times.
**All figures below are the model's,** unless they say otherwise. It has 27 nodes on nine machines, and no gateways' queues. Two seeds differed by up to 0.3 ms in the means.

| Means | Read to run, ms | Run to commit | Proposal to commit | Held for the link | Round | Entries a second | Syncs | Writes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The real run | 19.9 | 27.0 | 17.4 | 3.6 | 26 | 920 | 210 | 4,160 |
| The model | 15.6 | 24.5 | 14.7 | 5.0 | 28 | 870 | 206 | 3,200 |

## Safety

No change touches what may be run, stored or sent. Each alters only *when* something happens that was already allowed at any time.
A request still waits for `Time::is_echoed`, whoever is asked. A writer's closing takes its timestamp when the batch is proposed, however late that is. Messages for gateways are made only after their commit, and keep their order.
