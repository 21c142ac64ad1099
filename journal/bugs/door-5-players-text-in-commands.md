# door-5: `zonedb status` prints a player's text raw

**Status:** fixed

## How it showed

An independent tester of access (a model) made a migration fail on a guest's title. The status had the guest's `ESC[2J` and a line that the guest wrote.

## Cause

Only the node's log escaped such text. JSON also leaves DEL and the C1 controls as they are.

## Fix

`crates/server/src/printing.rs` has one list of characters, and escapes them for text and for JSON. `status`, `log`, `dead-letters`, `commands`, `export`, `call` and `subscribe` use it. So does every command's error, which keeps only its line breaks, and a call's rejection loses those too.

## Test

`no_command_prints_a_players_control_characters` in `crates/zonedb/tests/cluster/players_text.rs`.

## Cost

Each line is copied once more.
