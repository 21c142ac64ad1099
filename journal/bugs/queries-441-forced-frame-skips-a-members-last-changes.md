# queries-441: A member misses its guild's last changes if a joining zone forces a frame past its expulsion

**Status:** open

## How it showed

The simulator reported R7 in one seed: "an earlier change of what it named was left out". The client had had one zone far ahead of its others. Its player's step then brought a further zone into the frontier.
The zone that was ahead needed that one, which needed the expulsion. So one frame passed both the step and the expulsion, and lacked what the guild had said between them, with no reset. This breaks S2 and S8.

## Cause

Needs are not transitive, so a frontier can have a zone that depends, by way of a zone outside it, on transactions that it lacks. A floor in a hello can force the same.

## Fix

No frame can bring those changes. The one that passes the step must have the new zone (R2), and no position goes back (S1), so it passes the expulsion too, and then it may have no change of the guild (R7).
A reset would tell the client, but S6 forbids one within the retention. It can only be prevented, by needs that are transitive. Every envelope would then carry a position for each zone. That has not been tried, and would leave the case of a floor.

## Test

`a_member_hears_what_came_before_its_expulsion_if_a_joining_zone_forces_a_long_frame` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.

## Review

An independent review agrees that no frame is right once the frontier is in that state. It corrected the claim that prevention must break L3: with transitive needs, the zone that is ahead would wait for the player's zone, which the stream touches anyway.
