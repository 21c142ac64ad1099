# x-idle-nodes-fill-the-window: Two nodes that answer and send no snapshot hold up the snapshots of all others

**Status:** fixed
**Class:** hang

## How it showed

By reading, and then in a test of the core. A thread has four snapshots under way, and two from one node. A node that answers renewals is never given up.

## Fix

A node that has answered four renewals of its snapshots without sending a part takes no room, until it sends one. Its requests stay, so nothing is begun again.
A timer would not have done: a thread that is behind with its input would have found every node idle. The answers to renewals come the same way as the parts. With idle nodes' requests, a thread has sixteen under way at most.

## Test

`nodes_that_answer_and_send_no_snapshot_hold_up_no_other` and `a_thread_whose_nodes_all_send_nothing_asks_for_only_a_few_windows` in the gateway's `feeds/budget_tests.rs`. Both failed with the fix taken out.

## Cost

Eight such nodes still fill the bound.
