# record-6: A call that has committed is refused when it is sent again

**Status:** open

## How it showed

An independent tester who checked a record of clients' requests (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. Known, as calls-430.
- **Takes:** two nodes of three down, in the script. The records had it 71 times in 6 runs, in one of which the servers' only faults were slow links.
- **Promise:** C5: "gets its first answer, whatever has failed or moved."
- **Seen:** `6_resent_call_is_refused_although_it_ran.py`, 4 of 4. The control held.
- **Cause and fix:** `REFUSE_AFTER` in `crates/gateway/src/router.rs` treats a resend like a first attempt. Let any replica answer from its committed records, or let a marked resend wait.

## Test

`testing/known-bugs/record/6_resent_call_is_refused_although_it_ran.py` is expected to fail.
