# reports-3: A player's name ran as a formula when the CSV was opened with semicolons

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. LibreOffice computed the names `Ada;=6*7;` and one with a line break before `=`.

## Cause

Only the start of a field was guarded. With another separator, a field's quotes protect nothing.

## Fix

The guard also follows each comma, semicolon, bar and line feed that a sign follows, past spaces and quotes. After any other mark or a space, it goes before `=` and a word. Tabs and carriage returns are escaped.
Guarding every sign after a space was rejected, since it would change ordinary sentences such as `gives -10%`. So with a space or an odd mark as the separator, a spreadsheet that runs `+`, `-` or `@` from CSV could still meet one. Excel was not run.

## Cost

More texts have an apostrophe in the CSV. Programs should read `--format json`.

## Test

`any_text_comes_back_and_begins_no_formula_with_any_separator` tries over 100,000 texts.
It was seen to fail with only the start guarded.

The finder's script failed on `5362233a`, and now holds: LibreOffice runs neither name.
