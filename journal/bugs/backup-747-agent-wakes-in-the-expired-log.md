# backup-747: An agent that wakes from a pause longer than `--keep` reports moments that cannot be restored

**Status:** open

## How it showed

An independent tester of the operator's tools found it on real processes. One of two agents was paused for longer than a short `--keep`. After it woke and the other died, `zonedb status` showed a current backup while the newest moment in the store stayed where it was (B2).

## Cause

An agent learns that it has been superseded only when its next segment exists, and the other agent had deleted that one as expired.

## Fix

None has been made. An agent could take a segment below `oldest` to mean that it is superseded. As it stands, that rule would stop every agent for good in a store that has lost its log and `newest` but kept `oldest`, so a new agent must first be made to begin beyond `oldest`.

## Test

`known-bugs/backup/paused_agent_writes_expired_segments.py`, which is expected to fail.

## Cost

None.
