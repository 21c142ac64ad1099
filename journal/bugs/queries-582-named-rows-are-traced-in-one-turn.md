# queries-582: All the rows that a column comes to name are traced back in one turn

**Status:** fixed

## How it showed

A list column came to name 200 keys while its reader was 192,000 changes behind. One poll did 31 ms of counted work (L5). That grows with the keys, up to 4,096, and with the zone's whole history.

## Cause

Finding where a row was at a frame's end can take a pass over a zone's history, and a survey could not stop while it resolved columns.

## Fix

A survey traces rows for one slice of each turn, and keeps those that it has traced (`Attempt::traced`). The look ahead for rows that are named later stops after 250 µs of work.

## Test

`the_rows_that_a_column_comes_to_name_are_traced_back_in_slices` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

Such a frame takes more turns, and each resolves the columns again.
