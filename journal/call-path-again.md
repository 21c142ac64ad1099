# The way of a call and a frame, a second time

**Problem.** Outside the view engine a gateway may spend 22 µs a player-second in `capacity.toml`, and about 2 µs a call in `action.toml`. An edge may spend 146. **None of these has been shown to be met.**

**How it was measured.** `perf record -e cpu-clock` for 5 s on one real gateway and one real edge, with cut-down workloads, in incremental release builds. Functions were sorted into parts by their names.
The cores ran nothing else, but their host took 15 to 35% of them. So times are too high, a server that shows 70% is saturated, and only ratios within a profile can be compared.

## Where the time went, at `32adee39`

| Percent of the process | Kernel | Views and mirrors | Calls, connections and channels | `memmove` and allocation | The rest |
|---|--:|--:|--:|--:|--:|
| A gateway of `capacity.toml`, overloaded | 9 | 53 | 13 | 7 | 18 |
| A gateway of `world.toml` with its own sockets, at the full rate | 50 | 21 | 12 | 3 | 14 |
| An edge of `capacity.toml` | 74 | | 11 | 4 | 11 |

The rest is TLS, the runtime and generic code. In a gateway, most of that code's callers were in the engine.

- **A wrong guess:** we meant to write each frame once, since copying had been the largest function. But all copies of frames together were about 1% of a gateway, and most of `memmove` was the first touch of cold memory. That was not built.
- Nearly half of the kernel's time in the second row is the receiver's side of loopback, which includes 7% of the gateway in telling the bots' `epoll`.
- A connection had grown to 1,432 bytes, and only its first 1,280 were prefetched.

## What changed

The load was 34,000 calls and about 30,000 tiny frames a second. The yardstick for the gateway's path, with its copies, is the mirrors' upkeep. That for the edge is its kernel time.

| Change, each on top of the last | The gateway's path | The edge's own code | Of that, TLS |
|---|---|---|---|
| None | 8.9, 7.7, 7.8 | 0.31, 0.33, 0.33 | 0.069, 0.071, 0.075 |
| Slots in connection ids, a hint for the route, fields in the order of use, and no filter worked out for a mirror that is used whole | 6.3, 6.8 | 0.35, 0.35 | 0.080, 0.078 |
| The tag of a slot comes first, since an `Option`'s lay in a line that was not fetched | 8.0 | 0.32 | 0.082 |
| Batches are loaded and not prefetched, since the processor drops prefetches beyond about 20 lines | 6.7, 7.3 | 0.31, 0.28 | 0.058, 0.050 |

So the gateway's path is about an eighth cheaper, which is near the noise, and loads help only the edge's TLS.

## On a quiet machine

`action.toml` ran for 17 s with only its inventory query, on 32 quiet cores, three times by turns. **It showed no gain.**

| | Frames a second, in thousands | Ack p50, ms | Ack p99, ms | Calls that failed |
|---|---|---|---|---|
| `1c9c5db4` | 149, 161, 153 | 63, 85, 74 | 183, 137, 136 | 0.8%, 0, 0 |
| With the changes above | 166, 160, 144 | 62, 84, 60 | 131, 146, 201 | 0, 0, 2.2% |

The edges were saturated at about 61,000 writes a second each, and **half of the writes carried no frame.** Reading the code gave two causes. Both are fixed and tested, but **their gain has not been timed.**

- A turn that was postponed for a full edge still sent its answers. So postponing frames saved the edge no write. Those answers now wait for the frame, until 200 ms after the last one.
- Answers that shared a frame's write still filled the answers' window. Later frames have more answers each, so that window could close first, and the edge would then refuse calls. Such answers now cost nothing.

## Next

- Time those two on `action.toml`.
- Each of those gateways made 6,500 to 9,000 writes a second to other servers. In the profiles, links took about 33 µs for each write, with the reads. Try pauses of 333 µs a write in place of 125.
- `world.toml` and `capacity.toml` were not run in full with these changes. In `world.toml` this path is about 15% of a gateway, so fewer frames and `packaging/optimize` can give more than it can.
