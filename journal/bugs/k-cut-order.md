# k-cut-order: A backup's moment can have a client's later call, and lack its earlier one in another zone

**Status:** open
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. B1 allows it, since the two calls do not depend on each other in the logs. It has not been seen on real processes.

## Cause

A moment is made of the positions that the agent has copied by then, and not cut at one logical timestamp.

## A fix to try

Cut each moment at one logical timestamp, as frames are.

## Test

None. We had one client count up three zones' rows in turn for 12 s, also beside a slowed node, and all 80 moments that we read had a prefix of its calls.
