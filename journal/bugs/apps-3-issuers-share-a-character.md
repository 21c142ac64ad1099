# apps-3: Accounts of two issuers share one character

**Status:** fixed

## How it showed

An independent tester of the clients (a model) gave `--jwt-issuer` twice. The second issuer's users `1001` and `ada` spent the gold of the first's.

## Cause

The key and its claim came from `sub` alone, which is unique only within an issuer.

## Fix

The key's home also records the first account, that is issuer and subject, and another is refused. `--jwt-issuer-alias` says that two issuers have the same users ([the design](../subject-keys.md#issuers)).

Release 0.3 recorded no issuer, so the operator must say whose its keys are. `zonedb load --subjects FILE --issuer ISS` says it for each subject, and works before the nodes are upgraded. A flag that named one issuer for all of them [failed](stores-7-original-issuer-was-a-guess.md).

Without that list, release 0.4 gave such a key to the first account that signed in. A world in which one issuer's user `1001` made the rows has the same bytes as one in which the other's did, so no rule can admit the owner and refuse the stranger.
Such a world now refuses both, until its operator has loaded a list or run `zonedb sole-issuer`.

| Who waits | Against |
|---|---|
| Gateways that take several issuers | It misses the usual case, in which each gateway takes one issuer and knows of no other |
| Keys that have rows | Scenery has rows too, and a player's key may only be named by others' rows |
| **Every unclaimed key of a world that began before release 0.4** | Chosen. Such a world with one issuer needs one command at its upgrade |

The map has the mark. A map or backup of cluster version 1 gets it when it is read, and a backup's segments store it from version 3 on. A world that release 0.4 finalized looks like one that it founded, except in its record of commands, so the directory's planner sets the mark from that.
A restore from a backup of version 2 does the same with that backup's commands.

That first rule missed a world whose `finalize` had left the last 4,096 commands, one that release 0.4 had restored, and one that had loaded an export.
The first two cannot be told from worlds that release 0.4 founded, so all of them wait. A map of release 0.4 is *unexamined* until the planner has decided that once, since the record of a newer world loses its beginning too.
An export's lines carry the wait into the world that loads them. Exports of earlier releases cannot say, so their keys go to the first account, as those of any rows that an operator loads without claims do.

## Test

`a_key_is_its_first_accounts_whether_or_not_the_subject_is_hashed` in `crates/gateway/tests/gateway/key_claims.rs`. `an_export_and_a_load_leave_each_key_with_its_account` and `a_key_without_an_account_goes_only_to_the_issuer_that_the_operator_has_named` in `crates/zonedb/tests/cluster/identities.rs`.
`an_old_world_gives_no_issuers_user_a_key_until_its_operator_has_said_whose_they_are` and `the_wait_for_a_word_on_the_issuers_moves_with_an_old_worlds_rows` there, and `a_world_of_release_0_4_awaits_a_word_on_its_issuers_once_unless_that_release_has_founded_it` in the directory's `plans`.
`a_backup_of_a_world_that_release_0_4_upgraded_awaits_a_word_on_its_issuers` in `crates/zonedb/tests/cluster/old_worlds.rs`.

## Cost

An account with an issuer has three more entries in the registry. Its first sign-in takes one more commit, and its first at each gateway thread one more round trip. A number's first sign-in needs its key's home. An operator who renames an issuer must give the alias.
