# knots-10: Some functions and classes lost their `name`

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) saw it under `zonedb test`, for functions and classes that are parameters' defaults, and for arrows in destructuring assignments.

## Cause

The check for hidden state wraps such a function in another expression, so the language gives it no name. The fix of [plugs-3](plugs-3-raw-template-gains-a-backslash.md) restored it only for arrows, and not in every place that names one.

## Fix

Every anonymous function or class that has been wrapped is named, in each kind of place.

## Test

`compiling_and_metering_change_no_raw_text_name_or_length`, in `crates/script/tests/logic/language.rs`.

## Cost

None.
