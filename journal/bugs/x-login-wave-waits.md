# x-login-wave-waits: Newcomers in a wave of logins wait for over 20 s

**Status:** open

## How it showed

In [one run](../runs-of-release-0.5.md) of `login_wave.toml` on `2ddc557b`, 15,000 logins in 4 s waited 24 s at the 99th percentile for their first results. Gateways used 7.8 of their 10 cores on average.
[A run of `4175695d`](../final-runs.md), which had no queue of logins, took 7.5 s. Those who were playing then had a p99 of 521 ms, and now have 163. The two did not run by turns.

## Cause

Most of it is probably [brink-6](brink-6-stutters-shut-the-queue.md), which is fixed. The whole workload has not been run since, and [runs of a third of it](../room-for-logins.md#measurements) were too noisy to tell.
In one run of 0.13 of it, on two gateways that had just over half a core each, logins had a p99 of 2.1 s, and those who were playing 287 ms. At 0.2 those gateways were full, and logins waited for 24 s.

## Test

Only that workload shows it.
