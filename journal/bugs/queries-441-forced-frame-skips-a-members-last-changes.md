# queries-441: A member misses its guild's last changes if a joining zone forces a frame past its expulsion

**Status:** fixed

## How it showed

The simulator reported R7 in one seed: "an earlier change of what it named was left out". The client had had one zone far ahead of its others. Its player's step then brought a further zone into the frontier.
The zone that was ahead needed that one, which needed the expulsion. So one frame passed both the step and the expulsion, and lacked what the guild had said between them, with no reset. This breaks S2 and S8.

## Cause

Needs are not transitive, so a frontier can have a zone that depends, by way of a zone outside it, on transactions that it lacks. A floor in a hello can force the same.

## Fix

No frame can bring those changes. The one that passes the step must have the new zone (R2), and no position goes back (S1), so it passes the expulsion too, and then it may have no change of the guild (R7).
So the client is told: the stream is reset as `Expired` in place of a frame that passes a column's change together with earlier changes of what the column stops naming (`stream/pivots.rs`). S6 now lists that cause.

Transitive needs would prevent one way into this state, and we did not build them. Every envelope would carry a position for each zone, which every zone would log, and a floor in a hello would still force such a frame.

## Test

`a_member_does_not_miss_its_guilds_last_words_in_silence_if_a_joining_zone_forces_a_long_frame` and `a_member_does_not_miss_its_guilds_last_words_in_silence_if_a_floor_forces_a_long_frame` in `crates/gateway/tests/gateway/frame_ends.rs`.

Seed 735057 with `--focus sessions` shows the bug at commit `d283cc98`. The client had one zone 5 s ahead of its other three, and the joining zones that this needed forced the frame past the column's change.
With only this fix and its check applied to that commit, the stream is reset there and the seed passes. Later commits run that seed differently.

The check of R7 no longer excuses a frame that a floor has forced. The checks of S6, in the checker and in the audit, accept the reset only if the client had had a later transaction than a change of an aiming column that it lacked.
It must also have lacked an earlier change of something that the column stops naming. In the checker, a joining zone must also force the frame past the column's change.

## Cost

Such a client is cut although it is within the retention, and does not get those changes. A frame in which a column changes reads the changes before that once more.

## Review

An independent review agrees that no frame is right once the frontier is in that state. It corrected the claim that prevention must break L3: with transitive needs, the zone that is ahead would wait for the player's zone, which the stream touches anyway.
