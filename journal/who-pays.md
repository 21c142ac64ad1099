# Who pays

The first limits counted only what a call did itself. One guest could therefore stop a zone through its messages, timers, gifts or records of calls.
The rule now is that each of those has a payer, and that a limit slows or refuses that payer. [The game API](../docs/game-api.md#who-pays) states it for developers.

| What | Who pays | At the limit | Where |
|---|---|---|---|
| The time and the log bytes of a message or a timer | The caller who led to it, or else a row | They are set aside, and the payers take turns | `shard/payers.rs`, `shard/delays.rs` |
| Messages that have been set aside | The same | The caller's calls that send are refused | `shard/payers.rs`, `node/burdens.rs` |
| Outcomes, wherever they are kept | The caller | Its calls that would keep more are refused | `shard/outcomes.rs`, `node/burdens.rs` |
| Gifts | The row that is given them | Runs that would give it more are rejected | `shard/sizes.rs`, `node/burdens.rs` |
| Places for parked messages, and dead letters | The caller and handler | They may take only a part of the room that is left | `shard/parked.rs`, `shard/dead_letters.rs` |

**Time has no rate.** A payer gives way only while the node's scheduler would make its run wait anyway. A fixed rate would slow a game whose one operator sets ten thousand timers on an idle server.

**A repeating timer is its row's.** If the caller who began it paid for ever, all of a world's creatures would share one player's part of the log.

**The queue between two zones stays one queue.** Its numbers are what makes each envelope take effect once. So the receiver takes a heavy payer's message at once, and keeps it in its own books.
That removes the pressure which a full queue put on the sender. Nodes therefore tell each other four times a second who has too much waiting or has been given too much. That is only a hint, and lapses after a second.

**Outcomes are a debt and not a count.** They are kept on rows, in archives and by position, in many shards, and they expire only while a shard is busy. A node adds what its shards bill, takes off what is settled,
and forgives one quota in the time for which outcomes are kept. So nobody is refused for more than twenty minutes.

## Not covered

- Each identity has its own share, and one address may become 120 guests a minute. If a game lets one call send megabytes, a few dozen guests together can fill a zone's room for messages that are set aside, and a few can if a handler sends megabytes for them (access-505).
  Several thousand can use up its room for the dead letters of one handler.
- A game that lets a player make any number of rows without an owner, each with a repeating timer, gives that player a share for each.
- The accounts are not replicated. A new writer, or a node that has restarted, begins with none.
