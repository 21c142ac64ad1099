# trails-13: While the directory is stopped too, messages do not go round a stopped home

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of the newest code (a model) found it on real processes. With one replica of each group, the directory's node was killed. None of 11 messages between two running zones arrived within 15 s, against L3.

## Cause

The list of stopped shards comes only from the directory's writer.

## Fix

While the directory is silent, a node pings all others twice a second, and counts a shard as stopped if half of its replicas have left three pings unanswered (`Census` in `crates/node/src/search.rs`). Until then it keeps the directory's last list, which it used to drop.
Its own view of its peers would not do, since only nodes that share a group watch each other. The pings are messages that release 0.5 answers too.

A shard whose nodes answer but cannot commit still counts as stopped only once an envelope has waited for it for three seconds. Messages that are sent before a stop is known are [calls-420](calls-420-early-message-waits-for-a-stopped-home.md).

## Cost

While the directory is silent, each node sends each other two pings a second.

## Test

`the_first_message_goes_round_a_home_that_has_stopped_with_the_directory_or_before_it`, in `crates/node/tests/node/stopped_zones.rs`. It fails without the fix. The finder's script holds.
