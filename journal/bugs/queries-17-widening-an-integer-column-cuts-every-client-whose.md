# queries-17: Widening an integer column cuts every client whose query filters on it

**Status:** fixed

## How it showed

A publish changed `t.int(0, 50)` to `t.int(0, 60)` for a column that a filter tests. The query meant just what it did, but a resume got `bad_token` and lost the event that it had missed (S6).

## Cause

A query's fingerprint covered the whole definition of each column that it filters by, sorts by or reads keys from, with its type.

## Fix

A plan keeps only the id and the default of such a column (`Selection::forget_types`). A token with the fingerprints of earlier releases is still accepted, unless such a column has been widened since it was sealed.

## Test

`widening_a_column_that_a_query_filters_and_sorts_by_cuts_nobody` and `a_token_whose_digest_covers_the_types_of_columns_is_still_good` in `crates/gateway/tests/gateway/publishing.rs`.

## Cost

A query with a filter, a limit or a column of keys keeps a second copy of its definition, and gets a new digest in its tokens.
