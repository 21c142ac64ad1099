# queries-581: A client that follows many keys makes one turn read a busy zone's past once for each

**Status:** fixed

## How it showed

In tests with 1,000 keys, one poll did 76 ms of counted work to check an old token after 192,000 changes, 14 ms while the stream waited for a mirror after 32,000, and 25 ms for a frame of 60,000 (L5). A connection may follow 4,096 keys, and the first two grow with the history, which can have millions of changes.

## Cause

Each key had its own pass over the history's index: in `verify_token`, in `Keyed::write`, in `wants_on_arrival`, and where a survey found again the changes that an earlier turn had followed. Only the last was counted as work.

## Fix

More than eight rows are looked for in one pass (`find_all`, `ChangesByRow`). A look ahead, which only saves round trips, stops after 250 µs of work. All of it is counted.
One pass over a zone's past is still not split. It is counted as about 4 ms for each million changes.

## Test

In `crates/gateway/tests/gateway/long_work.rs`: `the_keys_of_an_old_token_are_looked_for_in_one_pass_over_the_past`, `a_stream_that_waits_for_a_mirror_does_not_read_the_past_for_each_of_its_keys` and `the_changes_of_many_followed_rows_are_found_in_one_pass`.

## Cost

A client that is far behind and follows several travellers may wait for their zones' mirrors one after another.
