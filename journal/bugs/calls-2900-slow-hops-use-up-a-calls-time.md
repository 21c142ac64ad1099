# calls-2900: A call is refused while slow shards are still leading it to its row

**Status:** fixed

## How it showed

The loaded test of rolling upgrades failed 4 of 10 runs at a load of 245 on 22 cores, with calls that were refused as `unavailable` or ended as unknown.
Those logs had no times for the calls, so it was run again with a trace of every attempt, in a debug build, on cores that builds also used.

| Clusters of nine processes on a core | An attempt's round trip, p50 | p99 | Failed calls in a run |
|---|--:|--:|--:|
| 2, in four runs | 37 to 61 ms | 265 to 320 ms | 0 |
| 5, in five runs | 201 to 220 ms | 636 to 791 ms | 91 to 123, of about 12,000 |

In all 20 runs that failed, every answer agreed with the shards' logs, every purse was right and no stream was reset.

## Cause

A gateway refuses a call once its row has answered nothing for 1.5 s (C8). A decline that leads on, to another zone or another writer, does not count as an answer.
The refused calls whose traces were read had made about four to eleven attempts, of up to 700 ms each. None showed a shard that stayed without a writer.
A third of the failures were more than 5 s after the last stop or election, and some came before the first restart.

A restart makes it likelier in three ways.

- Each move of a writer adds attempts.
- A client's new gateway must find the row, which the old gateway's calls may still be moving.
- Calls under way are sent again, and a refusal of those is passed on as unknown. A stopping gateway goes on taking calls, so a client that always has one under way leaves it only after 3 s, without its answers.

## What was tried

A node's slice for requests was timed by the thread's processor time, so that a starved node runs more of them in a turn. Three runs with it and three without shared one core.
An attempt's p99 fell from about 800 to 570 ms, and refusals for overload from 31 to 0. But 365 calls failed in all, against 377, so it was not kept.

## Fix

The time that a request waits for an answer which leads somewhere new does not count towards a refusal, for it or for the calls behind it. A step that it has taken before does count, so a loop puts nothing off.

Starting the 1.5 s again at each such answer was rejected by reasoning. A late hint of a writer would then delay the refusal that C8 promises, even among fast nodes.

## Test

`a_request_that_slow_shards_keep_leading_on_is_not_refused` and `one_that_they_lead_in_a_circle_is` in `crates/gateway/src/router/tests.rs`.

## Cost

If slow nodes lead a call to a stopped zone, it is refused later by the time that they took.
