# studio-8: A dead letter does not say which argument is which

**Status:** open

## How it showed

An independent tester who worked as a studio would (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. **Script:** `8_dead_letter_hides_which_argument_is_which.py`.
- **Promise:** "A message may carry something of value, so save what --clear prints" (`zonedb dead-letters --help`). "Parameters go by name, so you may reorder them" (`docs/game-api.md`).
- **Seen:** A handler declares `{ gems, gold }`, of which `gems` came with a later publish. A message of 1 gem and 500 gold is printed as `{"0": 500, "1": 1}`. An operator who goes by the source refunds 500 gems. 3 of 3 runs. Without the earlier version, the control, the numbers follow the source in 3 of 3.
- **Cause:** `row_message` in `crates/zonedb/src/operate/log_json.rs` has no names for handlers' parameters, and prints ids that depend on the world's history.
- **Elsewhere:** Structs' fields and enums' variants in those arguments are ids too, which was seen once. `zonedb log` prints messages with the same function.
- **Direction:** Take the names and types from the game's signatures, as is done for calls.

## Test

`testing/known-bugs/studio/8_dead_letter_hides_which_argument_is_which.py` is expected to fail.
