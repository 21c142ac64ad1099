# seals-6: A drain is still refused although it takes effect, once the command has sent it again

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG. **Takes:** two faults, as gates-4: a node dies, and the directory's commit takes over 4 s.
- **Promise:** OP5, and dad3f80e's "Never refuse a drain that has taken effect, or still may".
- **Seen:** with syncs of 4.6 s the command fails for want of machines, and the node is drained. With 2.2 s and 3.5 s the fix holds.
- **Cause:** `Operator::direct` resends after 3 s, and `is_proposed` belongs to one `OpenOrder`. The new order is judged when `PROPOSAL_LOST_AFTER` has passed, while the first edit is still in the log. The planner must remember the proposed drain itself, or the command must call a refusal after an unanswered attempt doubtful.
- **ce8433c9:** no. It came with the fix of leads-16, and dad3f80e is incomplete.

## Fix

The planner refuses no order, of any kind, while its last proposal may yet be applied. It settles the question by proposing that version again, with no edits if need be, since only one proposal of a version is applied. This replaces the exception for a proposed drain.

## Test

`an_order_that_is_sent_again_is_refused_only_once_its_first_proposal_cannot_take_effect`, in `crates/directory/tests/plans/orders.rs`.

## Cost

A refusal waits for the directory's commit. If that takes longer than the command waits, the command says that the change may still take effect.
