# ops-5: `dead-letters --clear` into a pipe deletes letters that nobody has saved

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** LOST, and arguable. **Takes:** one fault: the pipe's reader fails, as an `ssh` that cannot connect does. It was a lead of tools.
- **Promise:** K16, and the command's help: "save what --clear prints. Only what has been printed is cleared."
- **Seen:** of 50 letters, none is saved and none is left.
- **Cause:** `run` (`crates/zonedb/src/operate/dead_letters.rs`) clears a page once it is in the pipe's buffer. It syncs no file either. No flag clears only what an earlier listing showed, so there is no safe way to save and then clear.
- **Last release:** has it too.

## Fix

A page is cleared only once it is synced to a file, or has been read from a pipe. If the pipe's reader ends first, the command fails and says so. A program that reads letters and then drops them cannot be told from one that saves them, so write to a file where that matters.

## Test

`dead_letters_are_counted_printed_and_cleared` in `crates/zonedb/tests/cluster/operating.rs`. The tester's script failed without the fix, and holds.

## Cost

A sync for each page of letters.
