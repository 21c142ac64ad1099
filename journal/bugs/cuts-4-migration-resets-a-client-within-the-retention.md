# cuts-4: A finished migration of one row resets a client that resumes within the retention

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use.
- **Promise:** S4, S6 ("No other client is reset") and ST2. `protocol.md` now allows this reset, but `guarantees.md` does not.
- **Seen:** a client with partial resets, whose queries have not changed, gets `Redefined` and none of its ten events.
- **Cause:** `check_live_queries` forbids a frame's end even at positions from before the publish. So the whole absence must fit one frame, and `ends_too_soon` (`advance.rs`) resets the stream otherwise. The script has a column name over 4,096 rows. From reading, 256 do for a guest, and so does a backlog beyond a frame's bytes.
- **Last release:** no. It is a regression of 2ae6fae8.

## Test

`testing/known-bugs/cuts/4_migration_resets_a_client_within_the_retention.py` is expected to fail.
