# checks-5: In a game with hooks, a gateway's failure disconnects a player whose own zone has no writer

**Status:** partly fixed, and the rest is a stated limit

## How it showed

L4 first promised that a client keeps its connection while any gateway is usable. Held to that, 25 of 150 seeds of `--focus kicks` failed, and 13 of 650 of `--focus moves`. The guarantees name the exceptions.

## Cause

A move between gateways ran `onAdmit` again and waited for its verdict. And a gateway that is not known to every node has the player's shard confirm each connection.

## Fix

A gateway that welcomes a client gives its edge an authenticated record of the admission. The next gateway asks for a new verdict as before. If that has not come after 50 ms, it welcomes the client on that record, and a later rejection ends the connection.
It does so only if it has been sent no later kick of that player, and for that it remembers kicks for 95 s. The record lasts for 60 s, and is renewed (edges-540). The simulator holds games with `onAdmit` to L4 only at gateways that have been known for 55 s, which happens in the two-minute runs of `--focus long-kicks` (checks-630).

A gateway that has been known to every node for less than 35 s plus the record's age (usually under 10 s) still needs the player's shard. It may have missed a kick that the record does not reflect (edges-540), and A3 comes first. Nodes could send such a gateway their recent kicks, which has not been built. It would need shards to store each kick for 95 s, and would not help if the player's zone has had no writer since the gateway started: only that zone knows of a kick whose gateway has died.
For those gateways the simulator's `reaches_shard_of` still excuses more than the guarantees do: it asks for all of a shard's replicas, and not for a majority. The other exceptions to L4 also remain: clocks that differ by 20 s, and a client that every gateway turns away.

## Test

`an_admitted_player_can_be_moved_to_another_gateway_while_its_own_shard_has_no_writer` and `an_earlier_admission_counts_for_nothing_if_it_is_forged_or_a_kick_has_come_since` in `crates/gateway/tests/gateway/presence.rs`, and `a_move_carries_the_last_gateways_word_for_the_admission` in `crates/edge/src/edge/tests/recovery.rs`.
`a_move_to_a_gateway_that_has_just_started_needs_the_admitted_players_shard` shows what is left, which is [a limit of L4](../../docs/operating/waits.md#when-a-connection-needs-its-players-zone).
`an_admitted_player_can_be_moved_to_a_new_gateway_while_its_own_shard_has_no_writer` and `a_player_who_is_banned_without_a_kick_is_not_served_after_a_move` are expected to fail.

## Cost

Each `Welcome` costs one more short record between gateway and edge. [edges-540](edges-540-edge-replays-an-admission.md) has what an edge that has been taken over can do with it.
A2 has an exception that release 0.2 lacked, and its row states it. A moved connection may be served before the new run of `onAdmit`, for as long as the player's shard does not answer. A player who has been banned without a kick can use that time.
The fix stays because the old bug was worse. It disconnected honest players, whereas this player gets only what it would have kept if its gateway had not failed. No client gets its first `Welcome` without a verdict, and a kick still ends the connection (A3).
The exception cannot be removed while L4 holds, because the hook can run only in the shard that is stopped.
Nor does it help to keep the connection and hold its calls and frames until the verdict. A gateway hears the same from a stopped shard whether or not the player is banned. So it would also hold an honest player's calls to healthy zones, against L3.

## Review

An independent review found that an edge could replay the record for ever (edges-540, fixed). It found no order of a kick, a verdict and a readmission in which a kicked player stays: a gateway notes a kick before it acknowledges it, and a readmitted connection keeps its old logical time.
