# hooks-231: `onDisconnect` could run up to 2 s after its player had come back

**Status:** fixed

## How it showed

A player who had been away for over ten seconds came back and was welcomed. If the news was delayed, the hook that was owed for the absence still ran in the next 2 s, and `onConnect` followed.
Release 0.2 promised that `onDisconnect` never runs for a player who is connected.

## Cause

A gateway welcomes a player without waiting for the player's zone. The zone's writer judged by the gateways' last reports, and a player can come back just after any report.

## Fix

A node now warns the gateways first. Each answer to a report lists the players that the node is about to see off, and the next report quotes that answer's time, by the node's steady clock.
The hook runs only while every gateway has quoted such an answer that is under 1.5 s old. A gateway holds back the `Welcome` of a listed player until the shard confirms the connection,
or an answer no longer lists the player, or 1.5 s have passed. By then the node knows of the connection, or has no quotation that is new enough.

An earlier review held that no fix was possible unless every welcome waited for the player's zone, which breaks L3. It overlooked that only these few players need wait.

## Test

- Node: `a_player_who_has_just_come_back_from_a_long_absence_is_not_seen_off` and `a_player_is_seen_off_only_once_every_gateway_has_been_warned_of_it`
- Gateway: `a_player_who_is_about_to_be_seen_off_is_welcomed_only_once_that_cannot_happen` and `an_answer_that_has_been_overtaken_withdraws_no_warning`
- The simulator's check of absences no longer allows a hook 2 s after a return.

## Cost

Availability: a player who returns just as it is being seen off waits for one commit, or for at most 1.5 s if its zone stops just then.
A row that changes nodes more often than once a second goes offline only when it stays longer, or returns to a node within ten seconds.
Protocol between servers: a report has one more time, and its answer has up to ten bytes for each player who is about to be seen off.
L3 states the wait in its own row. It is milder than a hook that sees off a connected player.

## Review

An independent review read the exchange of warnings for overtaken and withdrawn answers, and ran new seeds with leases, kicks and sessions under the stricter check of absences. It found no hook that ran after a return.
