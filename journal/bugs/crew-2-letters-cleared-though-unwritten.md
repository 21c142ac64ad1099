# crew-2: `dead-letters --clear` deleted letters that it could not write

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. With its output open only for reading, the command cleared 50 letters and reported success.

## Cause

Rust's `Stdout` turns `EBADF` into success.

## Fix

The command writes through a `File`. A closed output still discards the letters, because the runtime opens `/dev/null` in its place, which is also how an operator discards them on purpose.

## Test

`dead_letters_are_counted_printed_and_cleared`, in `crates/zonedb/tests/cluster`.

## Cost

None.
