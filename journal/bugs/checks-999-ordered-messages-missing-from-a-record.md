# checks-999: A test of ordered messages once found fewer taken than committed

**Status:** partly fixed

## How it showed

`two_thousand_messages_keep_their_order_while_both_rows_move_and_a_node_dies` failed in one of four full runs, beside a dozen other clusters. Of 2,000 calls, the record had 1,398 ordered messages taken, which was fewer than had committed. The checker found no promise broken.

With its nodes paused at random for 20 to 300 ms, the test failed in the same way in 3 of 12 runs. The missing messages were late, and neither lost nor stuck: in each of those runs, all 2,000 had been taken within another second.

## Cause

The check of L1 went by when a message was last passed on. So one that was still following its row was never overdue, and nor would one have been that went round for ever.
The test takes its count as soon as the checker is content, which was too early whenever messages had queued up behind their row.

## Fix

A message is due by when it was first sent, if the record has that transaction. The check is stricter than it was, and the test is unchanged.
Every test that ends with `Stage::finish` now waits for such messages. `a_call_sent_again_on_another_gateway_after_its_player_has_moved_runs_once` counts a gift in the same way, and was open to the same race.

## Test

`l1_is_broken_by_a_message_that_is_still_being_passed_on_if_it_was_first_sent_before_it_was_due`, in `testing/sim/tests/checks.rs`. With the same pauses, the first test passed in 12 of 12 runs.

## Cost

None.

A queue behind a moving row is slow to clear, and was in release 0.2 too. Each move passes on all the messages that are still waiting, so the work grows with the square of their number.
One call sent 2,000 ordered messages to a row that moved at every seventh, on six nodes of a busy machine. In six pairs of runs they took 2.6 to 6.2 s to arrive, against 2.3 to 6.3 s in release 0.2, with about the same processor time.

## The attempt at the queue

One attempt let only 64 ordered messages be under way between two rows. The rest waited with the sending row, and each acknowledgement released one. It needed no new record.
With a sender that stood still, 200 and 600 messages then took 1,894 and 6,266 transactions. With a row that sent to itself they still took 5,317 and 44,930, because what a sender holds must follow it too.
It was not kept. It does nothing for plain messages, and two rows that never move could exchange only 64 messages in a round trip, so games would meet the quota of 4,096 that do not meet it now.

A whole fix has the zone that the row has left keep the queue, and send on a part whenever a probe behind the last part has reached the row. That takes two new records.
It would also apply to every burst that passes through a row's home, and must keep such a burst in order through a failover and a full room. It has not been built.

`a_queue_behind_a_moving_row_takes_linear_work`, in `crates/shard/tests/shard/shortfalls.rs`, is expected to fail.

## Review

An independent review found the checker stricter than before, and ran 420 seeds and 13 runs of the two cluster tests that it affects. All passed.
