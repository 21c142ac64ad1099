# backups-2: `restore --from-folders` counted a replaced replica, and lost calls without its warning

**Status:** fixed

## How it showed

An independent tester of backups (a model) gave the command one of a shard's three replicas and the folder of a node that had been repaired away. Gold that was confirmed at 45 came back at 25, with no warning. Without the dead node's folder, the command warned.

## Cause

`Salvage` counted every readable replica, whether or not it was a voter, and did not count the directory's at all.

## Fix

A shard is sure only if the voters without a witness could not have gone on by themselves, under any membership in the best log, and if the newest map places the shard on a witness's node. The directory is judged in the same way. If only replaced replicas are left, the command warns and does not refuse, since `--empty-shard` would lose more.

## Test

`backup::from_folders::a_replaced_replica_is_no_witness`.

## Cost

A restore may warn when nothing is lost, such as in the midst of a replica's move.
