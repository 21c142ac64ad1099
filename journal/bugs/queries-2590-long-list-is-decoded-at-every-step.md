# queries-2590: An honest resume stalled a gateway, if a long list aimed its query

**Status:** fixed

## How it showed

An independent tester listed 1,000 keys in a column that aims a query, subscribed four times, went away, made 10,000 small moves and resumed. The gateway worked for over 5 s in one turn, and a bystander waited 6 to 12 s (L5).

## Cause

To find the list's next change, the gateway decoded it twice for every change of its row, whichever column had changed.

## Fix

It first looks at which columns changed.

## Test

`a_change_of_other_columns_does_not_decode_the_one_that_aims_a_query` in `crates/gateway/src/stream/pivots.rs` failed before the fix.

## Cost

None.

## Review

An independent tester reran the script, in which the bystander now waits 0.01 s. In 633 resumes after changes of columns during border crossings, no access leaked.
