# lark-2: A player who changes zone just before a publish can miss a redefined result's events

**Status:** open
**Class:** lost data

## How it showed

An independent tester of the second fixes (a model) had twelve players walk among nine spots in several zones, beside rows whose migration fails, while publishes redefined their queries. In five runs of one seed, two to four results were dropped with no events afterwards. Their clients were told of the drop.
Another seed, walks within one zone, and the tester's fixed scenes showed none. Some drops came after only 2 s.

## Cause

It has not been traced. The tester's guess is that a healthy zone counts as late, so that `hold_back` drops the result. Unlike `drop_obstacles`, that never calls `listening::succeed`.
It may be the case of [sluice-1](sluice-1-redefined-result-misses-its-events.md) in which a query reaches a new zone, but most such walks keep their events.

## Test

None of its own, since no fixed scene shows it. sluice-1 has an expected failure for a query that reaches a new zone.
