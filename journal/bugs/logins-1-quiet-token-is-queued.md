# logins-1: A player who watches only quiet shards is queued like a newcomer

**Status:** open

## How it showed

An independent tester of the queue of logins (a model) found it by reading, and showed it on the gateway's core. A client was connected for 310 s to a zone that had no transaction, while another zone had one a second. Its token then did not let it skip the queue.
So a player in a lobby, or one who idles in an empty zone, waits if it reconnects to a full world. By reading, it also waits if a busy edge moves it to another, since that edge only checks that it has a token.

## Cause

`Door::may_skip_queue` dates a token by its last transaction, and not by when its client was last served. The checker's L5 and the guarantee have the same definition, so the simulator cannot show this.
By reading, the opposite holds on a thread that has had no batch of any feed yet: it takes a token of any age for recent.

## Fix

There is none yet. A seal could carry the gateway's time, and be renewed once a minute even if its frontier has not moved. That changes the token's layout, and costs an idle client a frame a minute.

The design, which has not been tried:

1. `TokenState`, in `crates/views/src/stream/token.rs`, gains `sealed_at`, last and of a fixed width. It is the nodes' time, which every gateway knows before it takes a client. Logical timestamps would stand still in a quiet world.
2. A seal is also due once it is a minute old, in `Stream::seal` and in a group's `sealing`. A parked stream must be woken for that, with a frame that has no section. Spread those by session.
3. `may_skip_queue` compares `sealed_at` with the nodes' time. `Door::latest` and `note_feed` go, and with them the thread that takes any token for recent. A token of the earlier layout still resumes, but waits.
4. L5, in the guarantees and in the checker, then says that a client never waits within four minutes of having been served. The simulator needs a seed with a zone that is quiet for longer than that.

Two shorter ways are unsound, by reasoning. To accept a token whose positions are still the heads of its shards would let yesterday's token from a quiet zone skip the queue, and needs mirrors that the screening gateway may lack.
The gateway's record of an admission has the right date, but only the edge holds it, so it is lost with the connection.

## Test

`a_player_who_watches_a_quiet_zone_skips_the_queue`, in `crates/gateway/tests/gateway/door.rs`, is expected to fail.
