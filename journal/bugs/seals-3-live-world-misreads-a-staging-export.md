# seals-3: The live world reads its staging world's export in a name's old meaning

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) swapped the names `gold` and `gems` in a staging world. A chest of 5,000 gold was loaded from there into the live world, and had 5,000 gems.

## Cause

The fix of [stores-3](stores-3-restored-world-misreads-a-reused-name.md) heeded an unknown tag only if the loading world was a restored one. What matters is whether the two worlds are related. That fix also made a restored world refuse the tags that it had itself.

## Fix

A tag counts a name's meanings from its world's first game. So relatives must have the same tags, in both directions, and a stranger's tags cannot be compared with them. A restore keeps the low 20 bits of the cluster's id, so any two ids show whether their worlds are related.

A list of ancestors was rejected, because the record of commands forgets, and neither the map nor a shard can take a new field before an upgrade is finalized. Refusing every unknown tag would stop the move of a whole world.

A stranger that was founded with an older game still read a name in that game's meaning. So an export with tags now has a checksum of its game's code. A stranger takes a tagged name only if its own game has the same code, which then reads the name in the same way. `--for-load` does not change the checksum. With other code it cannot tell, so it refuses, and names the tag for `--ignore-migrations`.

## Test

`backup::relatives::relatives_take_each_others_rows_just_while_a_name_means_the_same_in_both` and `a_world_that_an_earlier_release_has_restored_may_be_any_worlds_relative`. `a_stranger_with_the_first_game_refuses_a_later_meaning` covers the checksum.

## Cost

A restore draws 33 bits of its id, where it drew 53. One pair of strangers in a million counts as related.

A world that has used a name again needs `--ignore-migrations` for any stranger's rows with that name, so `share` has that flag too. So does a world that takes such a world's rows with an edited game.

A world that release 0.3 has restored counts as every world's relative, and its exports say so, while its record of commands has that restore. A world that is restored from it is related only to it.
