# plugs-12: An upgraded gateway refused a page that had worked

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. It served a `SyntaxError` for a page with a namespace in two blocks.

## Cause

Pages were compiled with the refusals that the fix of outside-7 had added for games.

## Fix

A page is compiled as in release 0.3.

## Test

`a_page_is_not_held_to_what_a_publish_refuses`, in `crates/script/tests/logic`.

## Cost

A page that uses those forms gets what the compiler makes of them.
