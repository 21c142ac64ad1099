# queries-6: One resume by a guest who has a `q.row()` query stops the gateway for everybody

**Status:** fixed

## How it showed

A market has 10,000 listings whose prices change once a second. A guest with 31 queries of it and one of its guild was away for 30 s, and resumed once. A bystander in another zone then waited about 19 s to see its own write.
With a plain query in place of the guild's it waited 0.2 s. This broke L2.

## Cause

For every frame that was cut short, `may_end_early` surveyed the whole remaining backlog of every query, with no slices, only to learn whether a column had changed.

## Fix

A column's change now ends a frame ([promises-1](promises-1-resume-hears-the-wrong-place.md)), so that survey is gone. The search for such a change reads only the changes of the aiming row.

## Test

`a_query_that_a_column_aims_does_not_multiply_the_work_of_catching_up` in `crates/gateway/tests/gateway/resuming.rs`. With the survey put back, the gateway counts 76 ms of work against 3.8 ms, and the test fails.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
