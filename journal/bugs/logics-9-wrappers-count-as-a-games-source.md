# logics-9: The wrappers of CommonJS files count as a game's source

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** plain use: a package of 600 small files.
- **Promise:** GA11: "A game may have 1 MiB of source".
- **Seen:** `9_wrappers_count_as_a_games_source.py`. 640,470 bytes are refused as over 1,048,576.
- **Cause:** `Program::build` adds up the files after `commonjs::convert` has wrapped them.
- **Last release:** has it too.

## Test

`testing/known-bugs/logics/9_wrappers_count_as_a_games_source.py` is expected to fail.
