# kits-1: After release 0.3 has retyped a parameter, every publish is refused

**Status:** fixed

## How it showed

An independent tester of the clients and connectors (a model) found it on real processes. Release 0.4 published once, the operator went back, and release 0.3 changed a parameter from text to bytes. After the upgrade, every game was refused.

## Cause

Release 0.3 carries the record of text and bytes along without keeping it. A publish checked the running game against that record too.

## Fix

The running game corrects the record, and only the new game is checked.

## Test

`a_running_game_that_contradicts_the_record_of_text_and_bytes_can_be_followed` in `crates/script/tests/logic/signatures.rs`.

## Cost

None.
