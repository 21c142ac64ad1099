# gates-6: Loading scenery gives a live player's character to a stranger, despite `--jwt-original-issuer`

**Status:** fixed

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

The flag has gone. A key whose issuer the operator has named with `zonedb load --subjects` is safe: the tester's scene, with that command in place of the flag, has its load refused. A stranger's sign-in no longer gets a key that has rows and no claim ([the design](../whose-key.md)).

A load with `--accounts keep` now goes by the same rule. Before it reserves anything, it looks for a player's row under each unclaimed key, and is refused with those keys. It does not guess, as the fix that [kits-4](kits-4-scenery-drops-a-players-claim.md) undid did: scenery does not count, and the operator decides. A move is exempt, since its world has only the export's rows.

## Test

`a_load_reserves_no_key_that_has_rows_for_an_account_that_it_only_names` in `crates/zonedb/tests/cluster/identities.rs`. It was seen to fail without the fix.

## Cost

Outside a move, such a load makes one more request for each account, and one for each of the players' tables if the account is unknown. An operator whose two worlds do share those players must list them first, or run `zonedb sole-issuer`.
