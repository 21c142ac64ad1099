# k-hidden-filter: A filter with a client's argument reveals a hidden column

**Status:** open
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. A client finds the value by asking with different arguments. A null argument also switches a filter off. The manual only warns of the first.

## Cause

A publish accepts any filter.

## A fix to try

Refuse a client's argument in a filter on a hidden column, unless the query marks it as intended.

## Test

[`k/hidden_filter.py`](../../testing/known-bugs/k/hidden_filter.py) is expected to fail.
