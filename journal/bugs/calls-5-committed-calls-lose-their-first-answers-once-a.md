# calls-5: Committed calls lose their first answers once a session has 256 KiB of results under way

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A player made 60 calls at once that each returned 8 KB, and lost its connection before it read the answers. All 60 ran. When they were sent again, 27 were answered *unknown*, in every run.
This breaks C5: a call that is sent again "gets its first answer, whatever has failed or moved since". The limit that C5 points to is 4 MiB, and refuses new calls instead. Only section 3 of `docs/protocol.md` admits the 256 KiB, and the rule that it gives clients counts calls and not bytes, so no client can keep within it.
`Session::keep_from` in `crates/shard/src/sessions.rs` drops a session's oldest unsettled outcomes beyond `OUTCOME_BYTES_PER_SESSION`, and lets the new call run.
Keep outcomes up to the caller's quota, and beyond it decline the new call instead of forgetting an old one. Otherwise put the limit into C5.

## Fix

No fix has been tried yet.

## Test

[`calls/first_answers_are_dropped.py`](../../known-bugs/calls/first_answers_are_dropped.py), which is expected to fail.
