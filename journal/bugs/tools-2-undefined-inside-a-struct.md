# tools-2: A misspelt column inside a struct lost a dropped column's values

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved two columns into a struct, and read one of them under its new name. No row failed, and all 100 got the field's default.

## Cause

The guard against `undefined` looked only at the top level of a migration's result.

## Fix

The code that reads an object's fields refuses `undefined` while it reads a migration's result, so the rule holds in structs, variants and lists at any depth.

## Test

`migrations::a_migration_that_returns_an_undefined_field_of_a_struct_fails`.

## Cost

A migration must return `null`, or leave the field out, where it means no value.
