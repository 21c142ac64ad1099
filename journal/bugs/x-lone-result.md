# x-lone-result: A redefined result is dropped although it holds up nothing

**Status:** fixed

## How it showed

A developer of the checker (a model) saw it in `zonedb-sim --focus growth --seed 19` at commit c85598ed. After a resume, a client's only result was listed in `ended`, which the protocol allows only if it would hold up others. Its snapshot followed, and nothing was lost.

## Cause

`Stream::leave_stopped_zones` does not ask whether any other result remains.

## Fix

A connection's only result is replaced by a reset, which leaves the stopped zone and brings the snapshot in one frame. The same goes for one whose missed changes do not fit in a frame.

A result was also dropped as soon as a feed that its snapshot needed had failed once. No result is now dropped for a zone until the client has been told of a stall, and [both checkers require that](../partial-resets.md#judging-a-drop).

## Test

`a_redefined_result_that_holds_up_no_other_is_not_dropped_to_leave_a_stopped_zone` and `a_redefined_result_is_dropped_for_a_stopped_zone_only_once_a_stall_has_been_told` in the gateway's `publishing`.

## Cost

A redefined query that needs a stopped zone holds up the others until the stall is told, which takes up to 1.4 s.
