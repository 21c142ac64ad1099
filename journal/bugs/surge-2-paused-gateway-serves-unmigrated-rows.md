# surge-2: A gateway that is paused during a publish serves rows from before its migration

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) paused a gateway for 4 s, and `zonedb publish` reported success meanwhile. A subscription that was made after that got gold 7, and then the migrated 700, in three of three runs. That breaks M2.
In one more run, a call that the publish had added was refused with `unknown_name`.

## Cause

It is the rest of [x-publish-returns-early](x-publish-returns-early.md). `News::gateway_without` skips a gateway that has been silent for 2.5 s, but that gateway goes on serving its old game.
By reading, the same holds for a gateway that cannot reach the directory, and for any gateway until an upgrade from release 0.3 is finalized.

## Fix

A gateway holds its game on a lease. A publish returns 0.5 s after every node that answers has the game, and a gateway is sure of its game for 0.5 s after sending a checkup whose answer vouches for its map.
The answer counts if its node knows of a leader, and the gateway has the map that the node's next pong names. It takes two machines, since a node may have been paused with the gateway, unless the others have left nine pings unanswered.

A subscription that is made outside the lease gets no snapshot until the lease covers that moment, and any subscription is planned again if a game comes before its first snapshot. The checker goes by that same game. It used to take the one at the `Subscribe`, which was this bug (seed 51000127 of `--focus migrations`). A call or subscription that the game does not take waits likewise.
The messages are those of release 0.3, so the rule also holds before `finalize`.

Two other rules lost. A lease from the directory would stop subscriptions to healthy zones while that is stopped (L3). A cut that is taken after the request would cost each snapshot a commit, and cannot vouch for a name.

Nodes that have missed the publish can vouch for the earlier game if they have a leader among them. A publish then [does not report success](lease-1-cut-off-nodes-vouch-for-an-old-game.md).
A machine that is paused with its clocks stopped keeps the rest of its lease.

A JSON socket's edge packs the arguments, and so judges the name, by the last game that the client has been told of. An edge has no lease, so it now sends the gateway a stand-in with a name that no game has, and keeps its own objection.
The gateway holds the stand-in like any unknown name, and charges no rate for it. If a game with the real name comes before the refusal, the client is told `Unavailable`, and otherwise the objection.
Keeping the text, to pack it again, would have saved the client that retry, but every later call would have had to wait behind it at the edge.

A missing role is [final-1](final-1-paused-gateway-refuses-a-new-role.md).
By reading, calls behind an unknown name can still be refused that late. An honest subscription to a new query fails as `Unavailable` at a gateway that is a game behind and hears no word, which the record check reports as P3.

## Test

`a_subscription_to_a_gateway_that_has_missed_a_publish_gets_no_unmigrated_row` and `a_subscription_requires_the_migration_of_a_game_that_comes_before_its_first_snapshot` in the gateway's `migrations`, `a_name_is_unknown_only_to_a_gateway_that_is_sure_of_its_game` in its `publishing`, and `one_machine_vouches_for_the_map_only_if_others_do_not_answer_and_it_is_not_stranded` in `crates/gateway/src/cluster.rs`.
`a_gateway_that_was_paused_during_a_publish_knows_its_new_call` in the cluster's `http_calls` covers HTTP. `nor_does_it_tell_a_json_socket_that_a_new_name_is_unknown_or_an_opened_one_forbidden` there covers JSON.

## Cost

Every publish but a world's first takes at least 0.5 s. An idle gateway pings two machines, and not one.
A gateway that has just woken up, or whose nodes answer over about 0.2 s late, delays new subscriptions by up to a round trip and two pings. One that reaches no node which knows of a leader makes no new snapshot, and says that it is stalled.
A call that the game does not take then holds up its connection's later messages for a second, and is refused as `Unavailable`.
