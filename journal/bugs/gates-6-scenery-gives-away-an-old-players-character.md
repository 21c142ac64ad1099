# gates-6: Loading scenery gives a live player's character to a stranger, despite `--jwt-original-issuer`

**Status:** open

**Class:** security hole

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** HOLE, and the owner loses its character. **Takes:** plain use: a world from release 0.3, two issuers with equal subjects, and a load from staging.
- **Promise:** A5, and `sign-in.md`: "set `jwt-original-issuer` to the first, so that only its users get such keys".
- **Seen:** the flag keeps the second issuer's user 7 out. The operator loads one plaque that this user carved in staging, with `--accounts keep`, as the manual says for equal issuers. The load prints only "Loaded 1 rows". The stranger then spends the live player's 500 gold, and the owner gets `Forbidden` (2 of 2 runs). The stranger has signed in, so `--accounts release` no longer applies.
- **Cause:** c2bb23f9 removed `ReserveUnused` (`crates/zonedb/src/operate/claims.rs`), which brings back part of keys-1. A reservation overrules the flag. The journal's kits-4 admits a cost, but Known issues and the guide do not. Keep the check for keys that the file only *names*, or refuse such a load and list the keys.
- **ce8433c9:** it has no `--accounts` (keys-1). 3d613502 holds, so it is a regression.
- **On main:** 5da87da5 has removed the flag and that sentence, so the script cannot run there. What is left is apps-3: run `load --subjects --issuer` before any `--accounts keep`.

## Fix

The flag has gone. A key whose issuer the operator has named with `zonedb load --subjects` is safe: the tester's scene, with that command in place of the flag, has its load refused. A stranger's sign-in no longer gets a key that has rows and no claim ([the design](../whose-key.md)), but a reservation by `--accounts keep` still does. The load would have to ask each key's home for rows before it reserves any, and list the keys for the operator to decide. That has not been tried.

## Test

`a_load_reserves_no_key_that_has_rows_for_an_account_that_it_only_names` in `crates/zonedb/tests/cluster/identities.rs` is expected to fail.

## Cost

None.
