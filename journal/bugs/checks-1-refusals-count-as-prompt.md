# checks-1: The check of L3 cannot fail for a call, because a refusal counts as a prompt answer

**Status:** fixed

## How it showed

With a planted bug in which a gateway never searches for a row whose home has stopped, none of 100 seeds failed.

## Cause

A call that is held up is refused after 1.5 s, and `call_was_prompt` complains only after 3 s. It also excuses the row's home and every shard that ever held the row.

## Fix

The check now knows when a row is within reach: it rests in a running shard for the whole wait, which begins at least 3 s into an outage. A call to such a row breaks L3 if it is refused because its zone cannot commit, or if it waits long. Its home and the shards that it has left are no excuse.

An earlier attempt failed 15 of 1,500 runs without the planted bug, in which a gateway was not yet known to every node. Such a gateway gives another reason for its refusals, so the check goes by the reason.
It does not judge the refusal of a call that was sent more than once, or whose row moved while it waited.

## Test

`l3_is_broken_by_the_refusal_of_a_call_that_touches_no_stopped_zone`, which was expected to fail, `l3_does_not_excuse_a_slow_call_by_a_stopped_zone_that_its_row_has_left`,
and `it_finds_calls_that_are_refused_because_their_rows_home_has_stopped`, which plants that bug.

## Cost

None.
