# tools-4: The export of a game with a start hook cannot be loaded into a new world

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use. It was a lead of studio.
- **Promise:** LD6: "`zonedb load` takes the files back, in any order, into a world of any grid".
- **Cause:** A load needs a published game. The publish runs the hook, which generates the export's first keys, so `IncomingKeys::check` (crates/operator/src/keys.rs) refuses the file. An export does not say which hooks have run.
- **Siblings:** A tick that creates rows. If the hook's first rows have all been deleted, the load passes and they are back.
- **Direction:** Let a world be filled before its logic starts, or document publishing empty hooks of the same names first.

## Test

`testing/known-bugs/tools/4_export_cannot_be_loaded_beside_a_start_hook.py` is expected to fail.
