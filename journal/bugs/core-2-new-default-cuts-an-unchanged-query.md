# core-2: A new default cuts a query that has not changed, and its client loses events

**Status:** open

## How it showed

An independent tester of the core (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. The fix of queries-17 is incomplete. **Takes:** plain use: a publish gives a default to a required column by which a query filters.
- **Promise:** ST2: "a publish replaces only the changed queries, also for an older token. The others lose no change or event." S6. MG2: "A changed default applies only to later rows."
- **Seen:** `2_new_default_cuts_an_unchanged_query.py`. A client that was away for a second hears 0 of 5 events. A connected client without partial resets is reset as `redefined`.
  `--parameter`, which widens the filter's parameter from an integer to a float, does the same. That is the first lead of `streams`.
- **Cause:** `Planner::plan` (`crates/views/src/plan.rs`) hashes how values are stored. `forget_types` keeps `Field::default`, which goes from none to some though no stored row can lack the cell. A filter's value is hashed as `Int(1)` and then as `Float(1.0)`.
- **Siblings:** a column of `.orderBy()` or `q.row()`, the same filters or selects in another order, and a constant for a list that is widened to floats.

## Test

`testing/known-bugs/core/2_new_default_cuts_an_unchanged_query.py` is expected to fail.
