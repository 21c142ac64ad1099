# backup-10: A restored world minted keys that another world of the same past had minted

**Status:** closed: keys are unique within a world

## How it showed

After a restore to before the first shared table, the new shared shard minted the keys of the old one. After five restores among three backups, two worlds minted the same keys.

## Cause

A shard that was added after a restore counted from 0. The offsets of restores added up along the line of descent, so different lines met.

## Fix

Every restored world has a shared shard from the start. Each restored shard stores the end of its range of keys, and restore number n from its backup gets 1/((n+1)(n+2)) of what is left of that range.

A shard has 2^38 keys, and backups do not know of each other, so no rule can give every world of every family a range of its own: sixty restores from each of seven generations are already more worlds than keys.
Once a range is used up, which takes a chain of about eight first restores (see [backup-2341](backup-2341-two-backups-give-the-same-keys.md)) or four second ones, a restore goes on beyond it and warns. It still mints no key of the worlds that it descends from.

## Test

`no_two_worlds_in_a_family_of_restores_mint_the_same_keys`, in `crates/backup/tests/moments`, and `a_world_that_is_restored_to_before_its_first_shared_table_mints_new_keys_for_that`

## Cost

A restored world has one more shard, which is idle until a shared table is published. Its checkpoints have a new record, which earlier releases cannot read. The first seven restores from a backup get more keys than before, and later ones fewer: the sixtieth has 75 million for each shard.

## Review

An independent review restored worlds that commit 501c02f had written and had restored, and found no key twice. It found that small ranges were given in silence,
which is [backup-244](backup-244-few-keys-in-silence.md).
The simulator leaves an unused shared shard out of the checker, and now requires that it has changed, sent and taken nothing.

**Still open:** a shard does not stop at the end of its range, and a line of restores that has used up its range goes on in that of another world.
No division of keys can avoid that. A restore reads only its own backup, so it cannot know what a world with another backup has minted or will mint, and must keep within a range that was set aside for it.
Ranges are finite, and each restore must give up part of its own, because the old world may have minted keys that the backup never saw. So some line of restores runs out, and can then only stop or overlap.
Skipping fewer keys would put that off, but would risk the keys of the old world itself, whose rows the new one holds. Both cases follow a warning. Refusing the restore, or the game's next insert, would be worse than the repeated key. `a_long_line_of_restores_keeps_out_of_the_range_of_another_world` is expected to fail.

A second review reran the first case, which holds, and checked the argument. It is sound for restores that do not know of each other. What it leaves is a choice between stopping and overlapping, so the status stays.

A third look gave an argument that does not depend on how keys are divided. A world that is restored from a backup must avoid every key that its source may have minted unseen, which is at least one, and so must each world
that is restored from it. These sets only grow along a line, and the restore of one line is told nothing of another. So two lines must keep to disjoint sets that were fixed when they parted, and one of those has at most half of the keys.
A family that forks 39 times therefore has a line with less than one of a shard's 2^38 keys. Using the key space of the shards that a world does not have would add at most 14 forks, and would tie each key to a grid.
Only keys of over 53 bits, which JavaScript clients cannot hold, or a registry that every restore can reach would remove the bound. Both are new features.

## How it ended

The argument above is sound, so the sentence of B1 that no key is minted twice was withdrawn, and the test that was expected to fail was deleted. A key is unique within one world. Where two worlds meet, a collision is now refused ([keys of two worlds](../keys-of-two-worlds.md)).
The tests are `an_export_is_refused_by_another_world_that_has_minted_one_of_its_keys` and `inherited_keys_pass_between_the_worlds_of_a_family_and_are_refused_from_a_stranger`, in `crates/zonedb/tests/cluster`.

## What is left

No restore can tell these two histories apart:

1. A world has two backups, and only the first is restored.
2. The same, but the second has been restored at another site, and that world has minted keys.

The restore reads only the first backup, which has the same bytes in both. The other restore is in the same position, so whatever keys one may choose, the other may choose too. Each draws its range at random ([backup-2341](backup-2341-two-backups-give-the-same-keys.md)), which makes a collision unlikely but cannot rule it out.

No rule can do better within keys of 53 bits, and no promise needs one: B1 makes keys unique within a world, and a load refuses a collision. So this is no loss or wrong answer, and its test that was expected to fail is deleted.
