# Cheaper calls on nodes

All figures are from a shared host at load averages of 80 to 230, so only processor times and profiles mean anything. The load on real nodes came from a program that stands in for
nine gateways: 48,000 players of Driftmere in 240 zones, on three nodes.

**Problem.** At 77,000 calls a second the script runtime took 22.6% of the nodes' time, and the interpreter's own loop only 1.9%. No other part was so far from the work that it had to do.

## Binding rows to JavaScript

In a profile of `examples/cost` about half of the time was not in QuickJS at all:

- Each value and name of rquickjs counts a reference to its context, by a call into C. Setting one number took about ten such calls.
- A host function was an object of a Rust class, reached through three layers, and each look at an argument cloned it.
- The values of an update were moved through three vectors before they were packed.
- QuickJS built and freed the hidden class of `{ hp }` or of a `Uint8Array` in every run, since no other object had it.

`raw.rs` now uses QuickJS's public C interface, with values that do not count their context. That is the reason for its `unsafe`. Host functions are C closures, values are packed where they were gathered,
defaults are packed once, and specimens keep those classes. The four were measured only together.

| µs in the runtime, the least of five runs by turns | Before | After |
|---|--:|--:|
| `move` | 2.80 | 1.67 |
| `give` in the zone | 8.12 | 4.97 |
| `give` by a message | 5.93 | 4.01 |
| `give`, rejected | 3.55 | 2.51 |
| `attack` | 7.38 | 5.13 |

| On three real nodes, two runs each | Before | After |
|---|--:|--:|
| µs a call over all replicas, on cores that others had half of | 28.0, 26.6 | 24.9, 26.3 |
| µs of the writer's loop for a monster's tick, with A*, aggro and collisions | 29.1, 30.4 | 25.2, 25.2 |

The first of those rows is within the noise. The runtime's figures predict 1.5 µs.

| Tried or considered | Result |
|---|---|
| `-fno-semantic-interposition`, so that GCC may inline QuickJS's exported functions | About 3% of the runtime by the profile's shares, and no clear gain by the clock. Not kept |
| Writing properties straight into QuickJS's private structs | Not built. Adding and listing properties is about a fifth of what is left, and every upgrade of QuickJS would risk memory errors |

## What is left

At 50,000 calls a second and 2.6 transactions an entry, the runtime has 12% with the host's functions, and the rest of a request 13%. Advancing replicas has 26%, packets from peers 14% and the log's thread 10%.
Across those, copying has 6% and first touches of the growing log's memory 6%. No function of ours has over 3.1%. The cost is spread over many small functions, which is what
[a profile-guided build](optimized-builds.md) is for. The roofline of about 10 µs a call has not been shown. The next thing to try is to prefetch the next replica while one is advanced,
since functions as small as `Shard::committed` (0.8%) and `group_member_of` (0.6%) can only be waiting for memory.

## Do purges cause the stalls at p99.9?

Three nodes took 60,000 calls a second with a retention of 2 s, so that they purged often. Every 100 ms a script noted what had happened in each node's folder, and the slowest sync in that window or the next.

| In the window | Windows on the shared disk, two runs | With a sync over 25 ms | Over 100 ms | Windows on tmpfs | Over 25 ms |
|---|--:|--:|--:|--:|--:|
| A purge deleted files | 31 | 35% | 2 | 14 | 0% |
| The log began a new file | 115 | 50% | 3 | 55 | 0% |
| A checkpoint was stored | 1,570 | 26% | 3 | 746 | 1% |
| None of those | 167 | 22% | 0 | 223 | 2% |

**Purges are not the main cause.** They fell in 2% of the slow windows, and on tmpfs they delayed nothing, so they hold no lock for long by themselves. The disk was slow with or without our work, because others were using it.
But two of the eight worst windows had a purge and three a new file, which is far more than their share. Beginning a file takes six syncs in a row on the log's thread: the old file, the label, the folder,
the manifest, the folder again and the header. That is 2 ms on a quiet disk, and multiplies any slow spell. Preparing the next file on the other thread would remove four. It changes what a crash can leave, and was not built.
The counts are small, and no run has had a disk to itself.

## Review

We made 2,790 calls on real processes with this binding and with that of `b9551da5`. They gave 16 types of column odd values, such as getters that throw or insert, proxies, frozen objects and half a surrogate pair.
Some ran out of steps, memory or stack inside a conversion. Outcomes, values and reasons were the same, with two exceptions. An error's `stack` now has a line for the function of `ctx`, and such a function has an empty `name` of its own.
