# leads-15: A column is read under another name

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) showed it on real processes. If the source had the name `Ã©`, the column `é` was read as that.

## Cause

`JS_NewAtomLen` looked up the bytes of a UTF-8 name among names that are stored as Latin-1.

## Fix

In the vendored engine, only an ASCII name is looked up by its bytes. Making our own names from string values was tried first, and the test still failed, because QuickJS's lexer calls the same function.

## Test

`a_column_is_not_confused_with_the_name_that_its_bytes_spell_in_latin_1` in `crates/script/tests/logic/language.rs`.

## Cost

A published game whose declaration of such a column was itself misread no longer matches its stored schema, and must be published again with `.was()`.
