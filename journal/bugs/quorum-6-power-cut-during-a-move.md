# quorum-6: A power cut during a move, with one machine lost, stops the healthy machines' zones too

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. In 4 runs of 4 the whole world waited. Without a move, the healthy machines' zones went on. The directory begins moves by itself.

## Cause

It is the second half of [quorum-5](quorum-5-move-within-a-machine.md): the roll call counted wanted replicas as voters.

## Fix

The roll call [counts the committed voters](../roll-call.md#wanted-replicas-are-no-voters), which `Placement::committed_voters` gives.

## Test

See quorum-5. The finder's script holds (one run).
