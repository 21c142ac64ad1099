# hooks-18: One call that was born under a clock far ahead tied a row to a zone that it had left

**Status:** fixed

## How it showed

A row was called once through a gateway whose clock was a day ahead, and then moved and left its record of calls in an archive. An hour later, other callers' new calls still needed the old zone (L3).

## Cause

Every call that is born before the latest birth in an archive must first be searched for there.

## Fix

A session that was born over a minute ahead of the writer's clock is left out of the archive, and travels with the row. A jump of the writer's own clock does not count (see [hooks-9](hooks-9-after-a-machines-clock-was-far-ahead-for.md)).

## Test

`one_call_from_a_gateway_whose_clock_is_a_day_ahead_does_not_tie_a_row_to_its_old_zone`

## Cost

Format: the log has one new kind of record. A move carries up to 1 MiB more, which is about 7,000 such sessions. If one row has more, they are archived as before.

## Review

An independent review read the move of misdated sessions, and found that each is either carried whole or archived, so none is lost. After a correction of all clocks by over a minute forward, every new session counts as misdated for a day, and a move may carry the full 1 MiB.
