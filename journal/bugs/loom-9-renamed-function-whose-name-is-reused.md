# loom-9: A renamed migration, start hook or tick runs again if another takes its name

**Status:** partly fixed

**Class:** wrong answer

**Found by:** an independent tester of publishes (a model).

**How it showed:** One publish renamed the migration `latest` to `january`, and exported the next one as `latest`. No flag was needed, and 500 gold became 50,000.

**Cause:** `lookalikes` found the earlier function with the same text, and dropped it because its name was still exported.

**Fix:** An earlier function with the new one's text counts as gone unless the game still has it with that name and that text. This holds for all three kinds. The history keeps no text of a function that is rewritten, so the rule misses a copy of the old text that comes with a later publish, as it misses a rename that also edits the text.

**Cost:** Such a publish needs `--new-migrations` or `--new-ticks`.

**Test:** `a_renamed_function_must_be_named_although_another_takes_its_name` in `crates/script/tests/logic/functions.rs`. It was seen to fail without the fix. The finder's script holds unchanged, also with its flag.
