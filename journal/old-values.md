# Old values in the log, or rebuilt

**The problem.** A gateway that starts a mirror needs some of the zone's past: 2 s nearly always, and up to the retention for an old token.
With each change's old value in the log, it undoes from the present. Without them, someone must rebuild the past.

`ecfe187` has the alternatives as a program, `cargo run --release -p zonedb-shard --example old_values`, on the real shard code: a zone of 10,000 rows,
200 of which move 380 times a second in all. It checks that both ways give the same rows. **They were not built into a cluster.**
Times are the least of twenty tries, with warm caches.

| The rows as they were | **Undone from the present** | Replayed from a checkpoint 60 s old |
|---|--:|--:|
| 2 s ago | 0.39 ms | 8.4 ms |
| 30 s ago | 2.0 ms | 4.8 ms |
| 58 s ago | 4.5 ms | 1.0 ms |

A move's old value is 11 bytes: a tenth of its 109 in the log, and 30% of its 37 on a feed. A live mirror has no use for it.

The common case is twenty times cheaper by undoing, and the gateway does that work, where a node would have to do the replaying. A node of `world.toml`
serves some 80 pictures a second, so if all had a past, replaying would take two thirds of its core. It would also have to keep a checkpoint
older than the retention at hand.

The third way is for each replica to work out old values as it applies, and keep them in memory only. That cost 138 ns a move on each follower, and saves no
memory, only a tenth of the bytes on the disk and between nodes. Writing the log is about 2% of a node's time and its sockets 6%, and most of that is for each
write and not each byte. So the old values stay.
