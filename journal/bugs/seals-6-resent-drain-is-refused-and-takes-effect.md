# seals-6: A drain is still refused although it takes effect, once the command has sent it again

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG. **Takes:** two faults, as gates-4: a node dies, and the directory's commit takes over 4 s.
- **Promise:** OP5, and dad3f80e's "Never refuse a drain that has taken effect, or still may".
- **Seen:** with syncs of 4.6 s the command fails for want of machines, and the node is drained. With 2.2 s and 3.5 s the fix holds.
- **Cause:** `Operator::direct` resends after 3 s, and `is_proposed` belongs to one `OpenOrder`. The new order is judged when `PROPOSAL_LOST_AFTER` has passed, while the first edit is still in the log. The planner must remember the proposed drain itself, or the command must call a refusal after an unanswered attempt doubtful.
- **ce8433c9:** no. It came with the fix of leads-16, and dad3f80e is incomplete.

## Test

`testing/known-bugs/seals/6_resent_drain_is_refused_and_takes_effect.py` is expected to fail.
