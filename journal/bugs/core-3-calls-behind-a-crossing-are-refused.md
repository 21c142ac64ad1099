# core-3: Calls that queue behind a crossing run at 23 a second, and the rest are refused

**Status:** open

## How it showed

An independent tester of the core (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. This is the first lead of `record`, traced. **Takes:** plain use: a client sends calls that cross borders without waiting for each answer.
- **Promise:** CA2: "In transit, its calls ... wait". GA15 allows 4,096 unanswered calls. `Unavailable` means that "the shard has no writer".
- **Seen:** `3_calls_behind_a_crossing_are_refused.py`. Of 400 steps about 200 are refused after 8.5 s. One by one, all take about 3 s. In a probe, a backlog of 20 followed by 30 crossings a second only grew.
- **Cause:** `Router::on_reply` (`crates/gateway/src/router.rs`) follows a decline at once only while `attempts < 4`. Each finished call sends the next `BURST` again, so a call has used up those attempts before it heads its line.
  It also counts a pause for each, so its next pause is `LONGEST_PAUSE`, 40 ms. `is_stuck` then refuses at `LAST_ATTEMPT_WITHIN` a line that is making progress. Unlike calls-2900, no node is slow.
- **Siblings:** the resent backlog after a reconnect.
- **Direction:** count attempts, pauses and age from when a dispatch heads its line.

## Test

`testing/known-bugs/core/3_calls_behind_a_crossing_are_refused.py` is expected to fail.
