# laps-5: A failover and a later rolling restart expire a token that has missed only closings

**Status:** partly fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE, minor. **Takes:** one ordinary fault, and then a rolling restart.
- **Promise:** S4 and S6.
- **Seen:** the client is reset as `expired`, and hears none of five lines that are a second old. Without the failover it hears all five.
- **Cause:** `close` (`shard/requests.rs`) begins a new lull for each writer, and only the last is stored. The journal of streams-3 names this cost, but neither Known issues nor `guarantees.md` does.
- **ce8433c9:** no. It is a regression of b7494ed4.

## Fix

A shard stores the last 64 lulls that a new writer has ended, and logs each once. Searches for rows now count as part of a lull too, since a restart forgot them in the same way.

We also tried counting every call that changes nothing, but that lengthened each such call's record enough to fill a log in two tests. So a client that is beyond the retention is still reset if it has missed such a call, and every replica has restarted since.

## Test

`expired_empty_transactions_are_told_with_the_stamp_of_each_restart_among_them` in the node's `feeds`. For what is left, `a_token_that_has_missed_only_rejected_calls_outlasts_a_restart` there is expected to fail.

## Cost

A new kind of system change, at cluster version 2. Each search logs a lull, and so does the transaction after it.
