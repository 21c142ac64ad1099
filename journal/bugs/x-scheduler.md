# x-scheduler: A gateway does not notice every kind of lateness

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. Below 1,000 calls a second a gateway thread refuses none for lateness, so a crowd with costly queries falls behind. A client whose frame waits on a starved edge's link is not counted as late (`journal/gateway-scheduler.md`).

The promises concerned: L1.

## What is left to try

Count blocked clients as late, by reading. Related to edges-21.

## Test

None shows it.
