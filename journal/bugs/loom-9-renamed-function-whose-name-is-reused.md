# loom-9: A renamed migration, start hook or tick runs again if another takes its name

**Status:** partly fixed

**Class:** wrong answer

**Found by:** an independent tester of publishes (a model).

**How it showed:** One publish renamed the migration `latest` to `january`, and exported the next one as `latest`. No flag was needed, and 500 gold became 50,000.

**Cause:** `lookalikes` found the earlier function with the same text, and dropped it because its name was still exported.

**Fix:** An earlier function with the new one's text counts as gone unless the game still has it with that name and that text. This holds for all three kinds. The history keeps the last eight texts of each function, so a copy that comes with a later publish is noticed too. A start hook or migration that is rewritten beside a new one counts as removed, whatever the texts are, since its new text would never run.

A text used to include the file and line of each variable that a closure captures, which the sandbox puts there. So such a function had another checksum on another line. Those places are now left out.

**What is left:** A tick that is renamed and edited while another takes its name, and any function that is removed and comes back later with both another name and another text. No rule can find those. The first publish is the same as one that edits a tick and adds another, and the second as one that adds a new function. To refuse both would make every new function need a flag, which scripts would then always give.

**Cost:** Such a publish needs `--new-migrations` or `--new-ticks`.

**Test:** `a_renamed_function_must_be_named_although_another_takes_its_name` in `crates/script/tests/logic/functions.rs`. It used to accept a rewritten start hook or migration beside a new one, and now expects the refusal. It and `a_function_with_a_closure_keeps_its_text_on_another_line` were seen to fail without the fix. `a_tick_that_is_renamed_and_edited_must_be_named_although_another_takes_its_name` is expected to fail. The finder's script holds unchanged, also with its flag.
