# edges-1120: One guest can make a gateway mirror the whole world, because idle mirrors are dropped too slowly

**Status:** fixed

## How it showed

Its fixer found it while judging the cost of [queries-823](queries-823-snapshot-reads-only-256-answering-zones.md), and a test of the gateway's core confirmed it.
A guest watched 48 zones for a second, and then the next 48. After 40 s the gateway had 1,436 mirrors with their rows, and was gaining 28 a second.

## Cause

A guest may ask for 64 zones a second, and a player with a JWT for 256. A gateway thread dropped one idle mirror at each upkeep, which is 20 a second.

## Fix

Each upkeep drops a sixteenth of the idle mirrors, and at least one. The pace thus rises with the backlog, and is the same as before while there are at most 16.

A mirror may linger for 15 s after its last reader, so one guest could still keep about 1,000 on a gateway without a region. While a thread has over 64 mirrors, each now lingers only as long as it has been read, and for 2 s more.
Idle time uses that up, so brief returns do not renew it. The guest then keeps at most five times the zones that it may watch at once.

## Test

`a_guest_that_watches_one_part_of_the_world_after_another_does_not_leave_ever_more_mirrors_behind` and `a_guest_keeps_a_bounded_number_of_mirrors_on_a_gateway_without_a_region_and_holds_up_nobody` in `crates/gateway/tests/gateway/isolation.rs`.

## Cost

When hundreds of large mirrors fall idle together, one upkeep frees tens of them, at a millisecond or more each. In a large world, a player who returns to a zone that was only glimpsed waits for a new mirror.

## Review

An independent tester resumed views of 200 zones after absences of up to 16 s, with no reset or gap. By its reading, one guest can still keep about 960 mirrors open on a gateway that has no region.
