# cuts-1: A rolling upgrade resets every stream that reads a column which came with a migration

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A client of an edge got `Redefined` in a rolling upgrade, without any publish, and its other query lost up to two events.

## Cause

The first fix of [leads-1](leads-1-queries-read-unmigrated-values.md) put the revision that a plan requires into the plan's fingerprint, so release 0.3's tokens did not fit.

## Fix

A plan's definition is encoded as release 0.3 has it, before its requirements are applied. A token has those in an addendum, which that release ignores.

## Test

`a_fingerprint_does_not_tell_whether_a_column_came_with_a_migration` in `crates/views/src/plan.rs`.

## Cost

None.
