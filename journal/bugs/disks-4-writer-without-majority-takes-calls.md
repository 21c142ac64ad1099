# disks-4: A writer whose only live follower was waiting took calls that it had to refuse

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) killed one node, and restarted a second within 500 ms. Six seconds later a call to a quiet zone ended as `unknown` after 10 s, though C8 promises a refusal within two.

## Cause

The writer counted a follower if its node was up and its disk was not blocked. The restarted replica took no part, since it waited for the dead one.

## Fix

A follower does not count from its inquiry until its next acknowledgement, nor while it needs a snapshot. Without a majority that counts, the writer declines calls and reports a stall.

## Test

`a_quiet_writer_declines_calls_while_its_only_live_follower_waits_to_start` and `a_quiet_writer_declines_calls_while_its_only_live_follower_fetches_a_snapshot`, in `crates/node/tests/node/bad_disks.rs`.

## Cost

None.
