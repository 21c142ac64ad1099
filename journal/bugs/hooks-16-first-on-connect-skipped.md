# hooks-16: In a game with `onAdmit`, the first `onConnect` is not run for connected players

**Status:** fixed

## How it showed

A publish gave such a game its first `onConnect` and `onDisconnect`. A connected player's first hook was then `onDisconnect`.

## Cause

`onAdmit` alone made a row count as online, and gateways saw no change in the hooks.

## Fix

A row counts as online only if the running game has one of the two hooks on its table. At each publish of a game with `onAdmit`, a gateway has its connections confirmed again, without that hook. It does the same if it has missed a version. A row that release 0.2 marked as online in such a game stays so until its player has been away once.

## Test

- `a_game_that_had_only_on_admit_runs_its_first_on_connect_for_a_player_who_is_connected` (shard)
- `every_publish_of_a_game_with_on_admit_tells_the_shards_who_is_connected_and_admits_nobody_again` (gateway)
- `it_finds_a_first_on_connect_that_is_skipped` (simulator)

## Cost

A publish of a game with `onAdmit` takes one small transaction for each connection. The log of a game whose only hook is `onAdmit` no longer has `connect` and `disconnect` entries.

## Review

An independent review published the hooks again, removed them and brought them back while a player stayed connected, and had it leave and return while there were none. `onConnect` ran once for each visit.
