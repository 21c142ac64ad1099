# logic-22: Messages stop going round a stopped home once 4 MiB wait for that zone

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Ada and Bob stand in healthy zones, and a stopped zone is only the home of Bob's key. Her message reaches him. After a third player has carried 5 MB into the stopped zone, her calls that send to Bob are refused as `Overloaded`. If that player sends 5 MB of messages to the stopped zone instead, her calls commit, and the messages wait for the home.
L3 says that a stopped shard holds up only what touches it, and that messages go round a stopped home.
`overloads` in `crates/shard/src/moves.rs` judges a message by the queue to its first hop, although it would be parked. And `park` in `parked.rs` has one allowance for all rows, which is filled for good by the messages whose rows really are in the stopped zone.
Leave messages that would be parked out of `overloads`. When the allowance is full, move to the queue the messages of rows that a search has not found, and not the newest.

## Fix

No fix has been tried yet.

## Test

[`logic/stopped_home_blocks_messages.py`](../../known-bugs/logic/stopped_home_blocks_messages.py), which is expected to fail.
