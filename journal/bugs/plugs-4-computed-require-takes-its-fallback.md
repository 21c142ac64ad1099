# plugs-4: A package's computed `require` took its fallback

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A package caught the error of `require("./tiers/" + tier)`, so a price of 100 was stored as 0.

## Cause

A file that the publish had never looked for was reported as missing.

## Fix

A `require` of such a name fails the publish or the run, and cannot be caught. The lack of Node's own modules can still be caught, since packages test for Node in that way. `module.parent` is set, so no package takes itself for the main program.

## Test

`a_package_cannot_catch_the_require_of_a_file_that_was_never_looked_for`, in `crates/script/tests/logic`.

## Cost

A package that probes for absent files or packages by computed names is refused.

## Review

An independent tester of the fix (a model) found the same with `require.resolve`, `__dirname`, `module.require` and computed names of packages (knots-4). `a_package_takes_no_fallback_for_another_way_to_find_a_file` shows that they are covered now.
