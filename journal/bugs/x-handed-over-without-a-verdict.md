# x-handed-over-without-a-verdict: A hand-over disconnects a player whose verdict is outstanding

**Status:** fixed

## How it showed

The cluster test of [kits-5](kits-5-failed-migration-bans-players.md) failed once in CI: a connected player's call ended as *unknown*. With 24 copies at once on a busy machine, it failed 24 times in 150.
The edges' metrics showed that the player had been moved in each failure, and in none of the other runs.

## Cause

The player had connected while its edge could use only one of the two new gateways. Two seconds later that gateway handed it over to the other, to spread the clients.
By then a publish had made `onAdmit` unable to judge the player. The first gateway could go on serving it. The second was too young to go by the earlier admission, so it needed the verdict, and turned the player away.

So any move that was made only for cost could disconnect a player after a publish, in the first 45 s of a gateway. Our first guess was the edges' patience with silent gateways, which had lately changed. It had no part.

## Fix

A gateway hands over no client whose verdict is outstanding. A client whose gateway fails is still moved, and may then [need its zone](../../docs/guarantees.md).

## Test

`a_player_who_belongs_to_another_gateway_stays_until_its_verdict_has_come`, in `crates/gateway/tests/gateway/presence.rs`.

## Cost

Such a player stays outside its region until its verdict has come. That takes seconds after a publish, and lasts until the corrected publish if a migration fails for its row.
