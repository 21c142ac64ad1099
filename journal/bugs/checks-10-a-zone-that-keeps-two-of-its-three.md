# checks-10: A zone that keeps two of its three replicas is excused for stopping, if it was replacing one

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`Outages::note_members` in `crates/sim/src/outages.rs` excuses from L3 a group that loses its majority during an outage, through a change of members. Without that excuse, and with refusals judged, seeds 337 and 1336 of `--focus shared-outage` fail, which is 2 of 1,400.
In both, a swap is written within 11 ms of the failure of two machines, of which one has a voter that stays and the other has the newcomer. The zone then refuses calls until the machines are back, although two of its three replicas are alive.
That is the price of joint consensus, and no writer was seen to begin a swap later than that. The excuse is sound, but nothing limits it to that moment and the guarantees do not mention it. Excuse only a swap that begins before the writer could have noticed the failure.

## Fix

No fix has been tried yet.

## Test

None yet.
