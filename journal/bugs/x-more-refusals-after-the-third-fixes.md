# x-more-refusals: Busy gateways refuse more calls than before

**Status:** fixed

## How it showed

A developer (a model) measured [the third set of fixes](../cost-of-the-third-fixes.md). The median run of `world.toml --gateways 9` had 3,310 calls refused, where it had 810, and two of three runs missed the bound of 0.1%. The town's p99 from call to view rose from 187 to 352 ms. No promise broke.

## Cause

The check for late streams (c2f6c4b2) visited every connection three times a second, outside its turn, when its memory had gone cold. In a profile of a smaller world that took about 1% of a gateway's time. Nothing else new stood out.
A log of the refusals there showed ordinary clients, in rounds of 0.3 to 1.1 s. The rule for refusals had itself become more lenient, so the rounds must have grown.
These gateways are at least 98% busy, where a little more work lengthens rounds a lot. That this 1% was the whole cause is an inference, since the profile came from a crowded machine.

## Fix

A stream is checked in its own turn, which reads the same memory anyway. Connections are visited between turns only when rounds are long, as before c2f6c4b2.

## Test

Only the workload shows it. These runs took turns on a virtual machine of 32 cores, by the method of the first measurement. The new commit is `66c3d065` with this fix and those of weigh-3 and edges-21.

| Commit | Refused | Town's view p99, ms | View p99, ms | Ack p99, ms |
|---|---|---|---|---|
| `f59cbf88` | 16, 8, 801 | 164, 169, 298 | 168, 188, 189 | 53, 59, 65 |
| New | 1,252, 205, 0 | 155, 208, 156 | 141, 186, 162 | 49, 62, 46 |

Every run met the bound, which is about 3,200 refusals, and the new medians of the three delays are lower. The median of refusals is still higher, but the ranges overlap, and one commit's runs differ a hundredfold.
The code without the fix did not run on that host.

## Cost

A stream is checked every 0.4 s and a part of a round, where it was every 0.35 s. So a cut can come a little later.
