# leads-8: A subject signs in as another's character after a load

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester who followed up other testers' leads (a model) exported two subjects with one hash, and loaded them into a larger grid. The second signed in first, and had the first one's gold.

## Cause

An export left out the registry.

## Fix

Each exported row's line has the claims to its key, and `claims.ndjson` has all of them. A load makes the claims before any row, and refuses if another account has one of the keys ([the design](../subject-keys.md#exports)).

Release 0.2 stored only the key, so no program can tell whose its rows are. `zonedb load --subjects` takes the operator's list for those.

A player's row that is loaded without its account no longer goes to the first provider's user who asks for its key. That user is refused until the operator has said whose such keys are ([the design](../whose-key.md)).

## Test

`an_export_and_a_load_leave_each_key_with_its_account` and `a_listed_subject_has_its_key_before_it_signs_in` in `crates/zonedb/tests/cluster/identities.rs`. `a_loaded_player_goes_to_no_issuers_user_until_the_operator_has_said_whose_it_is` there has the rows without accounts.

## Cost

A load keeps its claims in memory, and takes a transaction for each. Release 0.3 cannot load lines that have claims.
