# misc-2: Half an emoji is rejected with "must be a string"

**Status:** open

## How it showed

An independent tester of runbooks and errors (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. **Takes:** plain use: `name.slice(0, 8)`. The error must name the cause.

## Test

`testing/known-bugs/misc/2_half_an_emoji_is_not_a_string.py` is expected to fail.
