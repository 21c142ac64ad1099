# hooks-1680: A suspension that the operating system miscounts passes for true time, and timers fire early

**Status:** open

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-1580](hooks-1580-suspension-is-taken-for-a-jump.md). One of three machines was down. Another was suspended for 5 s, and woke with its wall clock and its boot clock both an hour ahead.
Its timers of 600 s fired within 22 s, which breaks C9. With one replica no machine need be down. The suspension was emulated, by a stop signal and a preloaded library.

## Cause

That fix caused it. It takes the span that the boot clock reports for true, and keeps the node's time as confirmed. But a machine can measure a suspension by its hardware clock, and then a wrong one spoils both clocks alike.
Release 0.2 fires timers early after any such jump.

## Fix

None has been tried yet. After a long suspension, a node could drop its peers' readings and decide on the time as it does at a start.
The fix of hooks-1580 is kept, because that bug needed no wrong clock at all, and so was worse.

## Test

`so_does_one_whose_operating_system_counts_that_jump_as_a_suspension`, in `crates/node/tests/node/clocks.rs`, is expected to fail. `a_node_leaves_out_a_jump_of_its_clock_while_another_machine_is_down` is its control.

## Cost

None.
