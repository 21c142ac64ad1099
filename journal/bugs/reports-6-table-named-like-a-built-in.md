# reports-6: `zonedb sql` counted no rows in a table that is called `dbStat`

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. `select count(*)` gave 0 for three rows.

## Cause

A table was loaded only if the statement did not compile without it, and SQLite's built-in table took the free name.

## Fix

A broken view takes each table's place, so the name is never free. The authorizer would miss a table that only a join with `USING` reads.
Other queries that an ordinary SQLite runs were refused too. The bundled one now has the mathematical functions and `generate_series`, the pragmas that describe tables are allowed, and a statement may begin with a comment. The manual's join now compares the owner's table too.
A string in double quotes is still refused, as in SQLite's shell, because a misspelt name would count as one. The shell's own extensions, such as `REGEXP`, are absent.

## Cost

`.cargo/config.toml` gives SQLite's build one flag.

## Test

`exactly_the_tables_that_a_statement_names_are_found` and `a_query_has_the_functions_of_an_ordinary_sqlite`.
Both were seen to fail without the fix.

The finder's script failed on `5362233a`, and now holds: the count is 3.
