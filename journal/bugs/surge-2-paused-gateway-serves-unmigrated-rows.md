# surge-2: A gateway that is paused during a publish serves rows from before its migration

**Status:** open

## How it showed

An independent tester of the fixes (a model) paused a gateway for 4 s, and `zonedb publish` reported success meanwhile. A subscription that was made after that got gold 7, and then the migrated 700, in three of three runs. That breaks M2.
In one more run, a call that the publish had added was refused with `unknown_name`.

## Cause

It is the rest of [x-publish-returns-early](x-publish-returns-early.md). `News::gateway_without` skips a gateway that has been silent for 2.5 s, but that gateway goes on serving its old game.
By reading, the same holds for a gateway that cannot reach the directory, and for any gateway until an upgrade from release 0.3 is finalized.

## Fix

None has been tried yet. The tester proposes that a gateway with no word of the map for 2.5 s holds new subscriptions, and calls with unknown names, until a ping that it sends afterwards is answered.
Only the directory's word proves that no publish has returned, so that would also hold subscriptions to healthy zones while the directory is stopped.

## Test

`testing/known-bugs/surge/2_paused_gateway_serves_unmigrated_rows.py` is expected to fail.
