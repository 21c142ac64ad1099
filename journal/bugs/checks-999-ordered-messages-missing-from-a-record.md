# checks-999: A test of ordered messages once found fewer taken than committed

**Status:** open

## How it showed

`two_thousand_messages_keep_their_order_while_both_rows_move_and_a_node_dies` failed in one of four full runs, beside a dozen other clusters. Of 2,000 calls, the record had 1,398 ordered messages taken, which was fewer than had committed. The checker found no promise broken.

## Cause

It has not been traced. The test counts as soon as the checker is content, so messages that still follow their moving row would explain it. A loss or a slowdown has not been ruled out.

## Fix

None has been tried.

## Test

That test, in `crates/zonedb/tests/cluster/exchanges.rs`. It is unchanged and usually passes, so it is not marked as expected to fail.

## Cost

None.
