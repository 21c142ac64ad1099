# trails-13: While the directory is stopped too, messages do not go round a stopped home

**Status:** open
**Class:** hang or crash

## How it showed

An independent tester of the newest code (a model) found it on real processes. With one replica of each group, the directory's node was killed. None of 11 messages between two running zones arrived within 15 s, against L3.

## Cause

By reading: the list of stopped shards comes only from the directory's writer.

## A fix to try

Let a node also count a shard as stopped if it hears no majority of its replicas.

## Test

[`trails/13_stopped_directory_blocks_the_way_round_a_home.py`](../../testing/known-bugs/trails/13_stopped_directory_blocks_the_way_round_a_home.py) is expected to fail.
