# brink-1: The bench reports C1 broken for calls that late bots send after its deadline

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of overload (a model) crashed a gateway 2 s before the end of a run, with bots that wait 8 s to dial again. The bench reported 120 calls that "ran, and were never sent".
A large run had 1.4 million such lines, which hid its real violations. The product kept C1.

The same testers found that the bench made no report if a shard was out of its reach for longer than the retention, and that it could play neither a power cut of a whole tier nor a rolling restart.

## Cause

`Troupe::play` copied the transcripts, and then kept late bots connected to tell late streams from stuck ones. A bot that connected then sent the calls that it had held. The logs are fetched later, and had them.

The recorder's one tail of all shards ended at the first position that had been trimmed, and the run ended with it.

## Fix

- No bot sends a call once the transcripts have been taken, so the overtime is really without load.
- A call that waited with its bot in the queue of logins is counted, but is left out of `ack_ms` and `view_ms` while `subscribe_ms` times that wait. Bots hold calls for ever, unlike the shipped clients, so one wait in the queue showed as a view of 40 s for every watcher.
  **This corrects a measurement, and is no gain.** Figures of workloads with a queue of logins cannot be compared with earlier ones.
- A tail reports a trimmed shard, and goes on with the others. The recorder leaves that log out, the checker skips what rests on it, and the report says for how many shards. Such a run exits with 1, and never with 0.
  While any audited log has a gap, the sums that show a lost call in another part's shard are skipped too. Each call in a recorded shard is still held against its log.
- Events take the roles `nodes`, `gateways`, `edges` and `servers`. The event `restart` follows the manual, and runs the tested binary's own `zonedb status --check` after each host.

We did not try to check a log on both sides of its gap, since every client's frontier would have to be followed across it.

## Tests

In `testing/bench/tests/runs`:

- `outages::bots_that_connect_in_the_overtime_send_no_call` reported 1,588 false violations without the fix.
- `outages::logs_that_are_trimmed_before_the_bench_reads_them_are_reported_as_unchecked` freezes the bench for 20 s. It was not run without the fix.
- `command::calls_that_waited_in_the_queue_of_logins_are_counted_and_not_timed` covers the measure, but not the marking of such calls.
- `workloads/recovery.toml` is played on one machine and on several.
