# stress-8: Guests that read nothing get a reading player dropped

**Status:** fixed

## How it showed

An independent tester of load (a model) filled an edge with 300 guests who read nothing. A player who asked for 6 MB was dropped in 10 of 10 attempts.

## Cause

Three places shed memory, and each chose by size alone.

## Fix

All use `choose_to_drop` in `crates/edge/src/memory.rs`. It takes first those whose sockets have taken nothing for longest, and counts a guest as 5 s longer, within the bounds of [kits-10](kits-10-one-player-gets-guests-dropped.md). A strict order of guests before players would let a few idle accounts keep every guest out.

## Test

The test in that file, and `a_client_that_reads_nothing_is_dropped_before_one_for_which_the_thread_holds_more` in `crates/server/src/sockets/tests.rs`.

## Cost

Several smaller clients may go in the place of one large one.
