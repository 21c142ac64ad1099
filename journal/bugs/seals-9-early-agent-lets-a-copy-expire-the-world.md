# seals-9: A copy at other addresses deletes the world's whole backup if its agent starts with its nodes

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) started a copy's agent together with its nodes, at other addresses and with the world's location. In 5 of 12 tries the world's timeline, kept for 7 days and a minute old, was deleted. That took a shortened `--keep`, or a backup of release 0.3.

## Cause

The retention took two timelines for one world's if their maps had an address in common. A copy's logical clock starts before its map has the new addresses.

## Fix

That comparison is deleted. An agent deletes only from timelines that have run on [its own world's data folders](../timelines.md#whose-timeline-it-is).
The addresses by which a fork's timelines are listed had the same fault, and could have led an operator to delete the wrong one. They now come from the nodes while the map is behind.

## Test

`a_whole_copy_deletes_nothing_of_the_worlds_whatever_its_retention_and_however_full_the_store` and `a_copy_whose_map_is_behind_is_listed_under_its_own_addresses`, in `crates/backup/tests/moments/retention.rs`.

## Cost

See [backup-11](backup-11-copy-takes-the-backup.md#an-agent-deletes-only-from-its-own-timeline).
