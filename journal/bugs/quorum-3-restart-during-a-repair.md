# quorum-3: With five replicas, two dead machines and a restart during their repair stop shards for good

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. In 7 worlds of 11, from 7 to 15 of 64 shards were still stopped after 30 s. The manual's table says that this heals.

## Cause

By reading: only one dead voter is demoted, and `Hearing::has_heard_its_voters` needs every counted voter while a membership has a nominee or a swap.

## A fix to try

Count witnesses during a move too, for the old and the new voters. That is a new rule, so the model of memberships must have it first.

## Test

[`quorum/3_restart_during_a_repair_stops_five_replicas.py`](../../testing/known-bugs/quorum/3_restart_during_a_repair_stops_five_replicas.py) is expected to fail.
