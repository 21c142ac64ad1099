# hooks-2570: While the directory's syncs take seconds, a dead gateway stops `onDisconnect`

**Status:** fixed

## How it showed

It showed once while backup-2460 was being fixed, and an independent tester then repeated it. The directory's syncs took 3 s, and a gateway was killed. Its player was still online after 100 to 128 s, in four runs of four, and so was a player who had left a healthy gateway (G5).
With quick disks that takes 18 s, and with syncs of 2 s it took 29 to 75 s. The hook runs 8 s after the disks recover. `zonedb status --check` passed meanwhile. It is not caused by the backup's marks.

## Cause

By reading, the probe of an idle disk takes so long that the directory counts as stalled for a part of each probe. Nodes give up on a gateway only after 8 s without a stalled directory, so that no hook runs early.

## Fix

Nodes doubt the map because it may lack a running gateway. The directory's writer knows whether it has heard of one, so it now reports its stall only while it has a gateway to list.
Remembering the gateways that the map has dropped would not have covered one that died before it was ever listed, as in the test.

## Test

`a_directory_whose_syncs_take_three_seconds_lets_players_be_seen_off` in `crates/node/tests/node/leases.rs`. `and_while_the_directory_answers_but_cannot_commit` shows that the doubt remains where it is needed.

## Cost

None.
