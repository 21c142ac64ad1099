# hooks-2570: While the directory's syncs take seconds, a dead gateway stops `onDisconnect`

**Status:** open

## How it showed

It showed once while backup-2460 was being fixed, and an independent tester then repeated it. The directory's syncs took 3 s, and a gateway was killed. Its player was still online after 100 to 128 s, in four runs of four, and so was a player who had left a healthy gateway (G5).
With quick disks that takes 18 s, and with syncs of 2 s it took 29 to 75 s. The hook runs 8 s after the disks recover. `zonedb status --check` passed meanwhile. It is not caused by the backup's marks.

## Cause

By reading, the probe of an idle disk takes so long that the directory counts as stalled for a part of each probe. Nodes give up on a gateway only after 8 s without a stalled directory, so that no hook runs early.

## Fix

None was tried. A committed entry that was proposed after the gateway's removal could end the nodes' doubt.

## Test

`a_directory_whose_syncs_take_three_seconds_lets_players_be_seen_off` in `crates/node/tests/node/leases.rs` is expected to fail.

## Cost

None, since nothing has changed.
