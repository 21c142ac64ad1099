# x-resets-after-a-power-cut: Clients that resume after a power cut are reset, well within the retention

**Status:** partly fixed
**Class:** other broken promise

## How it showed

[A run of 200,000 players](../recovery-at-scale.md) had 417 resets, and one of 400,000 had 23,528. On one machine, 6,300 players with a town of 2,000 had 113, on gateways that had been 60% busy.

## Cause

**A wrong guess:** that far zones outlasted the retention. A build that logged each reset showed that all 113 were late streams of the town, and the large run's counts say the same of it.

- A client resumes on any gateway, which sends it on to its region's. There it counted as a hand-over, which may lose 5 s, and not as a resume, which may lose 30 s. It had brought 8 to 21 s of backlog.
- Nor did it count as an *arrival*, so it bypassed [the queue that keeps a storm of resumes out of the sweeps](../long-backlogs.md). In the large run, rounds took up to 19 s.
- The threads were later than they needed to be. Zones commit before the directory's new writer has heard any gateway, so the threads saw commits and no new map, took the directory for stopped, and began 363 snapshots of far zones before the plan came.
- In the large run, thousands of neighbours each caught up alone, and lost the 30 s too.

## Fix

Gateways hand over hardly any backlog that is costlier than a snapshot, or 5 s long. So a client that is sent with one counts as resuming, from its first turn on.
A new writer of the directory makes maps from its start, until it hears a gateway that has a region or 2.5 s have passed.

In the gateway's rig, 900 players were sent on as they resumed, beside 100 who had stayed. The rig's clock follows counted work, so these repeat exactly.

| Away for | Slowest resume before, and after | Longest wait of one who stayed |
|---|---|---|
| 6 s | 7.2 s, 6.0 s | 7.1 s, 0.8 s |
| 20 s | 23.3 s, 16.9 s | 23.0 s, 0.8 s |

Deciding it only at the stream's first check, after 0.4 s, reset 43 of them.

**Still open:** a backlog of over 4,096 changes or 15 s [is made alone](../long-backlogs.md#what-is-left), and a stream that has lost 30 s is reset, so a town's thread can still be too slow for its resumes. Groups were not given longer backlogs: the rig's work for each second of backlog is about the same alone.

## Test

`a_client_that_is_sent_on_as_it_resumes_after_an_outage_has_the_time_of_any_resume` and `those_who_stayed_are_served_while_a_crowd_that_was_sent_on_catches_up` in the gateway's `bystanders`, and `a_new_writer_is_seen_to_be_at_work_before_it_has_heard_any_gateway` in the directory's `succession`.
`a_crowd_that_takes_over_30_seconds_to_catch_up_is_not_reset` in the gateway's `bystanders/storms.rs` shows what is open, and is expected to fail.
The others failed with the fixes taken out.

## Cost

In a world with regions, a change of the directory's writer makes up to two empty versions of the map.
