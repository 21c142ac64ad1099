# The wire format, and what it costs a client

**The problem.** A raid is 150 million ops a second, and the bots that check them have 20 cores. Yet a script with a stock
WebSocket library should be a client too.

`cargo run --release --example frame_costs` gives these figures. They are from a 32-core machine at a load of 70 to 160.

| A frame of | Binary | JSON, by way of a tree | JSON, written directly |
|---|---|---|---|
| 250 hits | 2,547 B in 0.06 µs | 195 µs | 25,154 B in 36 µs |
| 10 steps | 227 B in 0.04 µs | 9.6 µs | 1,384 B in 2.6 µs |

**Binary** is postcard around ops that are packed by hand. Encoding it is a copy, because the ops are already in the form
that the log and the mirror hold. A hit is 10 bytes. Six of those are its position and its row, which could be sent as
differences. But then an op's bytes would depend on what else a client sees, and could not be shared.

**JSON** is a translation at the socket, so the core knows one protocol. My first version built a `serde_json::Value` for each
op, on the guess that JSON's speed did not matter. At 0.8 µs an op, 250 JSON clients at a raid would have filled a gateway.
It is now five times cheaper, and still hundreds of times dearer than binary: it is for scripts, not crowds.

A JSON client's token is one string, which the gateway makes for each frame. The alternative was to have scripts keep floors
and the list of begun subscriptions. That is the easiest part of the protocol to get wrong, and a mistake shows only as
a rare needless snapshot.

**Applying ops.** A result is a hash map with rows of up to 48 bytes inside it, and an update that keeps its values' sizes
overwrites them in place. 1,500 clients take turns, as bots do.

| Nanoseconds an op | Hits: 250 a frame, 50 rows | Steps: 10 a frame, 100 rows |
|---|---|---|
| As first written | 48 to 83 | 212 to 378 |
| The whole path inlined, and short varints read without a loop | 33 to 34, once 63 | 124 to 175, once 350 |
| The same, with row callbacks | 37 to 41, once 72 | 152 to 209, once 401 |

The profile showed four small functions that were not inlined. The varints alone gave about a tenth. Steps cost more, I
believe, because each row is a cache miss and a frame's own cost is spread over few ops. I did not try prefetching.

**A window for calls.** A client allowed 4,096 calls unanswered, a gateway as many, and a row remembered 1,024 outcomes. So
a burst whose answers were lost came back *unknown*, though it had committed. Raising the row's limit would not have been
enough: a count of unanswered calls does not bound how far apart their numbers are, and each call costs the writer a pass
over what it remembers. Now a client holds a call back until it is within 1,024 of its oldest unanswered one.
