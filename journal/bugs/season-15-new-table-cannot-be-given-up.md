# season-15: A bad publish's new table can never be given up, if an `.orIn()` or a `t.owner()` has named it

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. A publish added a room and a table of owners that no row used. Both were then refused under `--drop`, against the runbook.

## Cause

`owners_may_follow` and the rooms' `may_follow` do not ask whether any row has such a place. An event cannot be dropped either.

## A fix to try

Let `--drop` take a table out of those lists once no row names it.

## Test

[`season/15_bad_publishs_table_cannot_be_given_up.py`](../../testing/known-bugs/season/15_bad_publishs_table_cannot_be_given_up.py) is expected to fail.
