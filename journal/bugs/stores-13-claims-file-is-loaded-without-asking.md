# stores-13: `load claims.ndjson` does not ask for `--accounts`, and locks this world's users out

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE, minor, since `release` should undo it. **Takes:** plain use.
- **Promise:** `restore.md`: with an unknown issuer's user, "a load needs `--accounts`". Its words speak of rows, and this file has none.
- **Seen:** the load succeeds, and user 7 of this world's only issuer is `forbidden`.
- **Cause:** `load.rs` has `args.accounts.or(Some(Accounts::Keep))` for this file, as for `--subjects`.
- **ce8433c9:** yes. The fix of keys-1 is incomplete.

## Test

`testing/known-bugs/stores/13_claims_file_is_loaded_without_asking.py` is expected to fail.
