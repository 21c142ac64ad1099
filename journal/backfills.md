# A node with more pictures than it can send

## The problem

Pictures, and feeds that are behind, share one budget on a node, so that they never crowd out calls. Nothing said who had it.
Each replica spent what it found, on its pictures first, and replicas went in a random order. Two failures came of that:
streams [starved in a flood](overload.md#the-third-streams-that-starved), and the whole world's first run [never caught up](scale.md#the-whole-world).

We read every server's counters every two seconds through `overload.toml --gateways 9`, on a busy 32-core machine:

- The busiest node turned its loop 55 times a second, and a turn's slice was capped at 256 KB. Its feeds rose from about 350 to 784.
- No link dropped a message, and batches reached gateways 50 to 100 ms old. So feeds that were level were well.
- From the flood's fourth second, each second's p99 was a second less than the last one's: all those changes were seen at one moment, 11 s after the flood.
- 649 clients were sent away with *this gateway is behind the client*. That takes a mirror which **exists** and is still behind after ten seconds.

A picture's feed is a little behind when its last part goes. It then waited for as long as its shard had another picture to send. So the work of a picture
bought a mirror that stood still, and the clients who gave up on it asked for the same picture elsewhere. The earlier guess had half of this.
Its other half, congested links, needed no change.

## What we did

One queue for the node ([backfill.rs](../crates/node/src/backfill.rs)), which finishes work in order:

1. Feeds that are behind go first, one at a time. A level feed costs no budget, so each that is finished is out of the way.
2. Four pictures are sent at a time, a part each in turn. The others wait and hold no copy. A reader that widens its sieve keeps its place.
3. With 256 waiting, or 32 for one shard, a gateway is told `Busy`. It asks each other replica at once, and then pauses for 50 to 400 ms between tries.
   A mirror from a follower goes back to the writer's feed by itself.

A picture lines up 20 ms later for each of its own shard's that waits, so a festival's 350 readers do not stand before a teleport. Readers whose links are congested are
passed over and not counted, or one paused gateway could fill the room. Auditors are never refused, and line up two seconds late.
The cap on a turn's slice went, which leaves the budget's own 512 KB.

| One run each, on a busy machine | Before | With the queue |
|---|---|---|
| Flood | 20 s | 16 s |
| `view_ms` p99 of the run | 15,245 | 4,923 |
| Back to what it was before the flood, after | 17 s | 2 s |
| Most feeds on a node | 784 | 678, of which 136 not level |
| Clients sent away for a mirror that was behind | 649 | 0 |

That second run had a budget of 1 MB, which was not kept. No picture was refused in it: the order was enough, and the bound is for larger clusters.

`storm.toml --scale 0.5` had a `resume_ms` p99 of 1,621 before and 1,570 after. Three runs of 25 s of `world.toml` had a p99 of 79, 79 and 120 before, and 94, 100 and 120 after.
Those six rise with how late the bots themselves ran (0.5 to 12 ms at p99), so they show no difference, and could hide a small one.

## Weighed and not built

All reasoned, not measured.

- **An equal share for every feed that is behind.** 300 readers of one busy shard would each get less than the shard makes, and none would ever be level.
- **One picture at a time.** A zone of a million rows would hold up every teleport for seconds.
- **One encoded picture for all who want it.** Readers differ in sieve, window and past, and their positions would have to be held alike. The queue bounds the copies without it.

## Tests

[backfills.rs](../crates/node/tests/node/backfills.rs) asks real cores for twelve pictures a millisecond, on a virtual clock. Before the queue, 1,212 feeds piled up,
and a feed that was behind waited for all twenty of its shard's pictures. The simulator gives a third of its seeds room for one picture, and 241 of 2,000 met a refusal.

## What is left

- The bound has not been met by real processes at the whole world's size.
- A picture that is refused has no place in any line, so under lasting overload it is luck who gets in.
- A node goes on making pictures for a gateway that has died, until its feeds expire after 10 s.
