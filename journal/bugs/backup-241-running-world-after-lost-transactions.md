# backup-241: After a zone has lost transactions, its queues in the running world stall or drop what is sent

**Status:** partly fixed

## How it showed

A zone was taken back, as `stop-waiting --accept-data-loss` or an old copy of its only disk may do. Nothing more reached it from a zone whose envelopes it had forgotten taking.
What it sent to a zone under the numbers that it had used before was dropped, rows included.

## Cause

Each end of a queue counts by itself, and a sender forgets what was acknowledged. The receiver waits for a number that no longer exists, or takes a new envelope for a repeat.

## Fix

A receiver no longer finds the next envelope by counting. An envelope counts as taken only if its number is covered and its logical timestamp is older than the taking, and an acknowledgement releases only such envelopes.
The sender says whether an envelope has a predecessor that is not yet acknowledged, and the receiver takes the first that has none waiting. So numbers may jump or fall, and nothing is dropped or taken twice. It needs no new record in the log.
A zone that has gone back must by then have later timestamps than the other had when it took the lost envelopes, which holds unless clocks are wrong by more than the outage.

**Still open:** a row that the loss has doubled waits at the zone that has its other copy, with all that is behind it in that queue, until that copy leaves. So does a row that left the zone in a lost transaction and comes back, until the zone has reached that position again. Nothing is lost meanwhile.
Taking it would mean dropping one of the copies, and one zone cannot know which of their items and messages belong to which. A restore sees all zones, and mends that, as it does keys and ordered messages that wait for what was lost.
No promise covers the time after two of a shard's three disks are lost.

## Test

In `crates/shard/tests/shard/mending.rs`: `a_running_world_delivers_messages_to_a_zone_that_has_gone_back`, `a_running_world_keeps_a_row_that_leaves_a_zone_which_has_gone_back` and
`a_running_world_takes_what_is_sent_under_used_numbers_once_and_in_order`. `a_running_world_delivers_what_is_behind_a_doubled_row` is expected to fail.

## Cost

Each message of envelopes between nodes has one more timestamp.

## Review

An independent review sent envelopes and acknowledgements again at random later times, under clocks that jumped both ways (`a_sound_world_takes_each_envelope_once_and_in_order_whatever_its_clocks_read`). Each was taken once and in order.
Release 0.1 also made every taking later than its envelope, so its queues fit the new rule. Worlds of release 0.1 and of commit 501c02f, with one replica and with three, were killed while gold and players crossed a border, and went on with all their gold.

By reading, one more case is open. A restore compares only the numbers at the two ends of a queue. If a moment's survey finds the receiver just before it takes a number that is used again, and the sender just after, that moment lacks the message. Its restore warns of lost messages.
