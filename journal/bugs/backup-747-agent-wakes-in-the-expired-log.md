# backup-747: An agent that wakes from a pause longer than `--keep` reports moments that cannot be restored

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. One of two agents was paused for longer than a short `--keep`. After it woke and the other died, `zonedb status` showed a current backup while the newest moment in the store stayed where it was (B2).

## Cause

An agent learns that it has been superseded only when its next segment exists, and the other agent had deleted that one as expired.

## Fix

After an agent has stored a segment, it reads `oldest`, and a segment below that means that it has been superseded. `oldest` is written before anything is deleted, so this cannot be missed.

That rule alone would stop every agent for good in a store that has lost its log and `newest` but kept `oldest`. Such a store was a bug already: a new agent began at segment 0, where no restore looks. A new agent now begins at `oldest` or later.

## Test

`an_agent_that_wakes_after_its_next_segment_has_expired_is_superseded` and `an_agent_begins_beyond_what_has_expired_even_if_the_whole_log_is_lost` in `crates/backup/tests/moments/main.rs` both fail without the fix. The script that first showed it on real processes now holds.

## Cost

Each segment takes one more read from the store, which is one a second by default. An agent whose store cannot be read stores no later segment until it can.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held.
