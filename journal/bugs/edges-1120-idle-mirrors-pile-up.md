# edges-1120: One guest can make a gateway mirror the whole world, because idle mirrors are dropped too slowly

**Status:** fixed

## How it showed

Its fixer found it while judging the cost of [queries-823](queries-823-snapshot-reads-only-256-answering-zones.md), and a test of the gateway's core confirmed it.
A guest watched 48 zones for a second, and then the next 48. After 40 s the gateway had 1,436 mirrors with their rows, and was gaining 28 a second.

## Cause

A guest may ask for 64 zones a second, and a player with a JWT for 256. A gateway thread dropped one idle mirror at each upkeep, which is 20 a second.

## Fix

Each upkeep drops a sixteenth of the idle mirrors, and at least one. The pace thus rises with the backlog, and is the same as before while there are at most 16.

A client can still keep as many mirrors as it may open while one lingers. That time is 1 s for a zone far from the gateway's region, and 15 s for any zone on a gateway without a region.

## Test

`a_guest_that_watches_one_part_of_the_world_after_another_does_not_leave_ever_more_mirrors_behind` in `crates/gateway/tests/gateway/isolation.rs`.

## Cost

When hundreds of large mirrors fall idle together, one upkeep frees tens of them, at a millisecond or more each.

## Review

An independent tester resumed views of 200 zones after absences of up to 16 s, with no reset or gap. By its reading, one guest can still keep about 960 mirrors open on a gateway that has no region.

`a_guest_keeps_a_bounded_number_of_mirrors_on_a_gateway_without_a_region_and_holds_up_nobody` confirms that, and shows no broken promise. The number stops rising at about 1,000, another client's changes are not held up, and the mirrors are gone 20 s after the guest stops.
The 15 s apply only to zones that the gateway is meant to mirror anyway: those in or beside its region, those that no region claims, and all of them with `--steer off` or in a world of at most 16 zones.
The zones of that test are empty, so it does not measure what their rows and transactions would cost.
