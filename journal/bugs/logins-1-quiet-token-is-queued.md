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

## Test

`a_player_who_watches_a_quiet_zone_skips_the_queue`, in `crates/gateway/tests/gateway/door.rs`, is expected to fail.
