# logins-1: A player who watches only quiet shards is queued like a newcomer

**Status:** fixed

## How it showed

An independent tester of the queue of logins (a model) found it by reading, and showed it on the gateway's core. A client was connected for 310 s to a zone that had no transaction, while another zone had one a second. Its token then did not let it skip the queue.
So a player in a lobby, or one who idles in an empty zone, waits if it reconnects to a full world. By reading, it also waits if a busy edge moves it to another, since that edge only checks that it has a token.

## Cause

`Door::may_skip_queue` dates a token by its last transaction, and not by when its client was last served. The checker's L5 and the guarantee have the same definition, so the simulator cannot show this.
By reading, the opposite holds on a thread that has had no batch of any feed yet: it takes a token of any age for recent.

## Fix

From cluster version 4 on, a seal ends with the nodes' time in seconds, and `Door::may_skip_queue` goes by that. A seal that has not changed for 30 s is renewed in an empty frame. Tokens without a date are judged as before.

Two shorter ways are unsound, by reasoning. To accept a token whose positions are still the heads of its shards would let yesterday's token from a quiet zone skip the queue, and needs mirrors that the screening gateway may lack.
The gateway's record of an admission has the right date, but only the edge holds it, so it is lost with the connection.

The checker's L5 still demands only that a token with a recent transaction skips the queue, which the date implies. No seed of the simulator has a zone that is quiet for five minutes.

## Test

`a_player_who_watches_a_quiet_zone_skips_the_queue`, in `crates/gateway/tests/gateway/door.rs`, was expected to fail, and now passes at cluster version 4.

## Cost

A seal is 4 bytes longer, and a client whose shards are quiet gets a frame a minute.
