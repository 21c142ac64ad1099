# clients-720: `zonedb generate` aborted on a valid game

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. An exported struct had a field with a default and an enum that was not exported, and both a table and a call used it. `zonedb generate` aborted, and so did `zonedb dev`, which runs the same code (E7).

## Cause

A type that is not exported is named by the path to each use, and the generator gives identifiers only to those in a struct's first use. To mark an argument's optional fields, the TypeScript generator spelt the struct out from its later use.

## Fix

It spells a struct or enum out from its first use. The C# and Rust generators never look inside a later one.

## Test

`a_struct_that_is_used_twice_may_hold_a_type_that_is_not_exported`, which failed before the fix.

## Cost

None.
