# plugs-15: `zonedb dev` wrote the bindings of a game that it then refused

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) suspected it from reading, and a test on real processes confirmed it. The page then had the types of a game that did not run.

## Cause

The bindings were written after the compiler's checks, and before those against the running world.

## Fix

They are written after all checks. A failure to write them still stops the publish.

## Test

`a_save_is_judged_as_a_publish_is`, in `crates/zonedb/tests/cluster/dev.rs`.

## Cost

None.
