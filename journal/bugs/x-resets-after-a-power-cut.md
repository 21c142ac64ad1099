# x-resets-after-a-power-cut: Clients that resume after a power cut are reset, well within the retention

**Status:** partly fixed
**Class:** other broken promise

## How it showed

[A run of 200,000 players](../recovery-at-scale.md) had 417 resets, and one of 400,000 had 23,528. On one machine, 6,300 players with a town of 2,000 had 113, on gateways that had been 60% busy.

## Cause

**A wrong guess:** that far zones outlasted the retention. A build that logged each reset showed that all 113 were late streams of the town, and the large run's counts say the same of it.

- A client resumes on any gateway, which sends it on to its region's. There it counted as a hand-over, which may lose 5 s, and not as a resume, which may lose 30 s. It had brought 8 to 21 s of backlog.
- The threads were later than they needed to be. Zones commit before the directory's new writer has heard any gateway, so the threads saw commits and no new map, took the directory for stopped, and began 363 snapshots of far zones before the plan came.
- In the large run, thousands of neighbours each caught up alone, and lost the 30 s too.

## Fix

No gateway hands over a backlog that is costlier than a snapshot. So a client that is sent with one counts as resuming.
A new writer of the directory makes maps from its start, until it hears a gateway that has a region or 2.5 s have passed.

**Still open:** a backlog of over 4,096 changes or 15 s [is made alone](../long-backlogs.md#what-is-left), so a town's thread can still be too slow for its resumes.

## Test

`a_client_that_is_sent_on_as_it_resumes_after_an_outage_has_the_time_of_any_resume` in the gateway's `bystanders/towns.rs`, and `a_new_writer_is_seen_to_be_at_work_before_it_has_heard_any_gateway` in the directory's `succession`.

## Cost

In a world with regions, a change of the directory's writer makes up to two empty versions of the map.
