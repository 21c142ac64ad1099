# trades-2: `restore --from-folders` counted a node's former folder, and lost calls without its warning

**Status:** fixed

## How it showed

An independent tester of trades (a model) gave the command one latest folder of three and the former folder of a node that had been replaced. Gold that was confirmed at 45 came back at 25, with no warning.

## Cause

`Salvage` never compared a folder's version with those that the other folders had heard of its node.

## Fix

A folder that lacks a version of which another folder knows is no witness, by the rule that a starting node applies to itself. The warning names that folder. An old folder that no other folder has outlived by a second or two still cannot be told from a latest one.

## Test

`backup::from_folders::an_old_folder_of_a_voter_is_no_witness`.

## Cost

Copies that were made one by one from running nodes now bring the warning, which is true of them.
