# door-4, libraries-6: Under a world's first game, a repeated HTTP call with other arguments can be refused in place of its answer

**Status:** fixed

## How it showed

An independent tester of access (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE (minor). Script: `4_http_repeat_is_refused_under_the_first_game.py`.
- **It takes:** plain use, with a repeat whose arguments do not fit.
- **Promise:** "A repeat gets the first answer, even with other arguments, for at least ten minutes" (`docs/guides/access.md`; PR10, A4).
- **Seen:** `grant {who: 7, gold: 500}` commits. Repeats with the same key and time, and `{who: 7}` or `{who: 7, gold: -1}`, get 400 `refused`. 3 of 3 runs. In the control the game has been published twice, and they get the first answer.
- **Cause:** `inquire` in `crates/gateway/src/connection/calls.rs` takes a misfit for a call that cannot have run while `game_version` is 1. That is true only of a client that never changes its arguments.
- **Fix:** always look for the first answer of a service's call.

## Fix

A service's call that does not fit is always looked up first. Only a connection's call, which is sent again unchanged, is refused at once under the first game.

## Test

`a_request_gets_its_outcome_or_is_told_what_is_wrong_with_it` in `crates/zonedb/tests/cluster/http_calls.rs`.

## Cost

Under a world's first game, the refusal of such a request takes a commit, as it did under all later ones.
