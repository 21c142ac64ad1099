# Optimized builds

## The planted bugs were in the benchmarked binary

The simulator asked `model` for the feature `planted`. Cargo unifies the features of all that it builds together, so `cargo build --release` gave `zonedb` a test of a thread-local value at each of some 70 places.
`packaging/release` built one package, so it shipped another binary than the one that was measured.

Naming the package in every documented command would have left the trap. The bugs now exist only with debug assertions, as in the profiles `dev` and `sim`, and the feature is gone.
A release build of the simulator refuses `--plant`. What the tests cost was not measured.

## Thin LTO and a profile

A call's time is spread over hundreds of small functions in several crates. `packaging/optimize` builds an instrumented binary, plays `packaging/training` on it, and builds again with the profile.

- The two training workloads have their own worlds, rates, radii and seeds, and no figure is reported from them. They cover edges with TLS, direct clients, crowds, fast moves and resuming. Like every workload they play Driftmere.
- They have no ticks, no JSON clients, no backups and no faults. LLVM takes such code for cold, and optimizes it for size.
- QuickJS is compiled by the C compiler, without a profile. One game would train its interpreter badly for others.
- The bench kills its servers, and a killed process writes no profile. LLVM's continuous mode (`%c`) wrote files that `llvm-profdata` called truncated, so the bench has `--stop-gently`.
- `./test` does not run this build. `packaging/test.sh` packages a binary that exists already.

## Measurements

Three nodes took 95,000 calls a second from 48,000 players in 240 zones, which is the load of `capacity.toml` without crossings or props. A program stood in for the gateways, and the data was on tmpfs.
The runs were by turns, on a host at a load average of about 85. The last two columns are one commit, and both had the C flag that [was then dropped](cheaper-calls.md).

| | Before the cheaper binding | With it, and no planted bugs | Also LTO and the profile |
|---|--:|--:|--:|
| µs a call, over three replicas | 24.8, 24.8, 24.7 | 24.9, 21.8, 23.7 | 21.2, 19.2, 18.7 |
| Transactions an entry | 6.0, 5.7, 6.0 | 5.1, 5.9, 3.8 | 3.5, 4.0, 3.5 |
| Median ms to an acknowledgement | 29, 26, 26 | 20, 27, 13 | 11, 14, 13 |
| µs for a monster's tick, in another game | 29.1, 30.4 (earlier) | 23.8, 24.1 | 21.1, 20.0 |

A node spends part of any gain on shorter rounds, so the first row understates it. At two calls a second the last column is about 40 µs a player-second. Ticks gained too, although nothing trains them.
LTO and the profile were not measured apart. Gateways and edges were too starved on that host to compare: in two pairs of runs the optimized ones made 64 and 71% more frames in about the same processor time.
The whole script took 14 minutes, and 49 minutes of processor time.
