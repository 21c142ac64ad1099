# x-new-seeds: A few new seeds break C8, ST1 or L1

**Status:** open

## How it showed

Developers (models) met these in sweeps that looked for other things.

| Focus | Seeds | Commit | Broken |
|---|---|---|---|
| `timed-kicks` | 96400177 and 96420194, of 1,040 | `c64b8c62` | C8 |
| `timed-kicks` | 96400201 and 96420079 | `5c238f79` | C8 |
| `timed-kicks` | 96400092 | `5c238f79` | ST1 |
| `ticks` | 115, of 300. None of 400 failed at `5c238f79` | `a0b1ffd2` and its neighbours | L1: "`prowl` has stopped after 831 of its 840 runs" |

## Cause

None has been traced. In the last, the tick still ran at the end, but seldom, and the nodes' clocks differed by over a second. We guess that a row which keeps crossing from a zone whose clock is ahead waits for that time at each crossing.

## Test

None pins them, since seeds change with the code.
