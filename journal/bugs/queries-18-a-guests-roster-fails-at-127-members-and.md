# queries-18: A guest's roster fails at 127 members, and the guide allows 128

**Status:** fixed

## How it showed

`docs/guides/guild.md` says that a list may name 128 rows for a guest. With the guide's own query, 127 members ended the subscription with `Limit`.

## Cause

A guest's whole connection could follow only as many rows as one query may name, and the two rows that the query reads on the way counted too.

## Fix

A guest's connection may follow 256 rows.

## Test

`a_guests_list_may_name_as_many_rows_as_a_query_may_follow` in `crates/gateway/tests/gateway/limits.rs`.

## Cost

A guest can make a gateway follow twice as many rows.
