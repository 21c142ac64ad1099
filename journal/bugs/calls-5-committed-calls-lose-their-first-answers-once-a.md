# calls-5: Committed calls lost their first answers once a session had 256 KiB of results under way

**Status:** fixed

## How it showed

A player made 60 calls at once that each returned 8 KB, and lost its connection before it read the answers. When they were sent again, 27 were answered *unknown* (C5).

## Cause

A row dropped a session's oldest unsettled outcomes beyond 256 KiB, and let the new call run.

## Fix

That limit is gone. The caller's quota of 4 MiB remains, and refuses new calls instead of forgetting old ones.

## Test

`large_outcomes_are_kept_up_to_their_caller_s_quota_and_further_calls_do_not_run`

## Cost

One session can now use up its caller's quota, as 16 sessions could before. A client that never settles its calls, and gets results of over 4 KiB, is then refused with `Limit`.
