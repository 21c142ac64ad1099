# backup-2341: The first restores from two backups of one world minted the same keys

**Status:** promise withdrawn, and collisions refused

## How it showed

An independent tester backed one world up to two locations, and restored once from each. The first insert of both worlds returned the same key, and neither restore had warned. That breaks B1.

## Cause

Restores are numbered by the objects in their own location, so both had the number 0, and both began at the start of the same range. See [backup-10](backup-10-keys-minted-twice.md).

## Fix

A restored world begins at a random place in the first quarter of its range. That also helps restores with `--copy`, and those from a copied backup.

**Still open:** the two worlds still share a range. Each begins at one of W places, where W is a quarter of the range less its last 268 million keys. If a shard of each mints m keys, they meet with a chance of 1 − (1 − m/W)², which is about 2m/W.
All the shards of a world skip the same fraction, so the chance is that of the busiest shard, and does not add up over shards. It does add up over pairs of worlds. These figures are calculated, for two equally recent backups of a founded world:

| Restore from each backup | W, in keys | Chance with 1 million keys each | With 100 million each |
|---|---|---|---|
| First | 34 billion | 1 in 17,000 | 1 in 170 |
| Second | 11 billion | 1 in 5,700 | 1 in 57 |
| Tenth | 557 million | 1 in 280 | 1 in 3 |
| Twentieth | 96 million | 1 in 48 | Certain |
| Thirty-second, which warns of few keys | 0 | Certain | Certain |

For two backups of a world that was itself a first restore, the first figure is about 1 in 7,500.

**No certain fix is possible without new coordination.** A backup is a folder or a bucket, and copying one off site is ordinary. Neither the cluster nor the original learns of the copy, and the cluster may be gone by the time of a restore.
Two restores, from the original and from the copy, thus read the same bytes and share nothing that either could write to. Only their own circumstances differ: the time, their nodes' addresses and their random numbers.
A certain rule would have to give every two such circumstances ranges that are apart. But a shard has 2^38 keys, which is only 275,000 ranges of a million keys, and there are far more circumstances than that.
Even all 53 bits hold only 9 billion such ranges, which is fewer than there are pairs of an address and a port. So some two restores get the same keys under any rule, and a rule can only make that unlikely, as the random start does.
The ways out are those of backup-10: longer keys, or a registry that every restore can reach.

**Numbering the locations** was considered and not built. The directory would give each new location a number, and the world's range would be divided among the numbers before it is divided among restores.
That is new coordination, and would cure only the tester's case, in which agents of this release wrote both backups. It would not cover a copied backup, a location that an earlier release began, or a number that is given twice after the directory has lost data.
If it divided ranges as restores do, it would also halve the range at every restore of every world, even one with a single location. A line of restores would then run out after four or five and no longer eight, which makes backup-10 worse.

## Test

`restores_from_two_backups_of_one_world_begin_far_apart_and_within_their_range`, in `crates/backup/tests/moments`. `restores_from_two_backups_of_one_world_have_ranges_of_their_own` is expected to fail.

## Cost

A restored world gives up an eighth of its range on average, and at most a quarter. A line of first restores uses up its range after about eight instead of ten. A range of fewer than 268 million keys loses none, and its world has no random start.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held. Another tester checked the arithmetic and the argument for copied backups, and noted that numbering the locations, which would cure the first case, has never been tried.

## How it ended

The argument above is sound, so the sentence of B1 that no key is minted twice was withdrawn, and the test that was expected to fail was deleted. A key is unique within one world. Where two worlds meet, a collision is now refused ([keys of two worlds](../keys-of-two-worlds.md)).
The tests are `an_export_is_refused_by_another_world_that_has_minted_one_of_its_keys` and `inherited_keys_pass_between_the_worlds_of_a_family_and_are_refused_from_a_stranger`, in `crates/zonedb/tests/cluster`.
