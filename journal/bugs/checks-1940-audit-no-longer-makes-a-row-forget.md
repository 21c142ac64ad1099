# checks-1940: The full audit exited with 2, because its fast clocks no longer made a row forget

**Status:** fixed

## How it showed

The project's audit, with seed 13501, ended with "it saw no calls sent again to a row that had forgotten them". All three calls got their first answers after 1,300 s on the moved clock.

## Cause

The trial of [checks-16](checks-16-audit-never-saw-a-row-forget.md) moved only the wall clock. Since the later fix of [hooks-9](hooks-9-after-a-machines-clock-was-far-ahead-for.md), time that a wall clock has jumped over does not age a session for a day.
The database did what its documents say.

## Fix

The trial moves the boot clock along with the wall clock, so the node takes each second for a suspension of its machine, and counts it. The calls, the 1,300 steps and the checks are unchanged. The other trials still move only the wall clock.

## Test

With `testing/audit/run --only "a row forgets its sessions"`, the three calls are answered *unknown* again, and none runs twice. The audit exits with 2 if no row forgets.

## Cost

The trial now depends on the boot clock, as Linux has it.

## Review

An independent reviewer found the trial as strict as before: it has the same calls, steps and checks, and still requires a forgotten session. The reviewer's own run reached the case.
