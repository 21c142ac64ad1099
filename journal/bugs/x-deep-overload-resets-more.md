# x-deep-overload-resets-more: Deep overloads end worse than in release 0.4

**Status:** open

## How it showed

In [runs of `00b8fe23`](../runs-after-the-scale-work.md), `three_armies.toml` broke L1 three times of three, and took 17,000 to 20,000 new snapshots. By turns with it, `b3fac761` took 2,900 to 7,200, and broke a promise only on a stalling host.
`storm_tls.toml` resumed its slowest client in 15 to 25 s, with 12,000 to 29,000 new snapshots. One pair of runs on a quiet machine confirms a regression: 11.3 s and 886 snapshots at `e60fe337`, against 30.0 s and 27,929 at `00b8fe23`.
**That half is fixed:** [groups refused long backlogs](../long-backlogs.md), and built a window for every few clients. The slowest resume now takes 6 s, and nobody is reset. Its tests are in `crates/gateway/tests/gateway/bystanders/storms.rs`. What follows is about the armies.

## Cause

No stream is stuck. A marcher's frames cost more for each second once rounds are over a second long, so a late gateway stays late, and a reset stream waits for its snapshot behind the whole queue. [The journal](../marching-armies.md) has the traces.

## Fix

It is partial. Groups no longer waste their windows, and [no player lands in the queue of logins](x-redirected-between-results.md). Failed calls fell from about 32% to 22%, but two runs of three still broke S5, and each had 15,000 to 18,000 resets.
The rules that kept L1 and S5 in five runs of five fail tests of bystanders and of admission. They are patches beside that entry.

[Three later runs](../runs-after-the-speed-work.md#overloads) kept every promise, with 106 to 802 resets. What is left is the wait for a snapshot.

The patch that keeps a client overdue until its snapshot was tried again. It now passes every test, the one below included, and all 500 seeds. In one pair of runs of 0.22 of the workload, a new result's p99 was 665 ms with it and 894 without.
But the bystanders of `flash_crowd.toml` had a p99 of 133 and 165 ms with it, against 120 and 145 side by side, and 153 and 185 in two more runs. The machine was busy, and the builds had other differences too. It was not kept, and needs a quiet machine.

## Test

`a_stream_that_has_been_cut_keeps_its_place_until_its_snapshot` in `crates/gateway/tests/gateway/crowds/overload.rs` is expected to fail. Only the workload shows the broken promises.
