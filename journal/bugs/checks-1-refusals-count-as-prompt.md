# checks-1: The check of L3 cannot fail for a call, because a refusal counts as a prompt answer

**Status:** open

## How it showed

With a planted bug in which a gateway never searches for a row whose home has stopped, none of 100 seeds failed.

## Cause

A call that is held up is refused after 1.5 s, and `call_was_prompt` complains only after 3 s. It also excuses the row's home and every shard that ever held the row.

## Fix

None yet. A check that judges refusals failed 61 of those seeds. But it also failed 15 of 1,500 runs without the planted bug, in which a gateway was not yet known to every node. The guarantees allow that, and a record does not yet say when it was so.

## Test

`l3_is_broken_by_the_refusal_of_a_call_that_touches_no_stopped_zone`, which is expected to fail.

## Cost

None.
