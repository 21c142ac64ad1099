# calls-900: A refused call that could not have run was looked up, and could end as unknown

**Status:** fixed

## How it showed

An independent tester of the fixes of calls-552 and calls-722 found it on real processes. On a session's first connection, 100 calls that lacked a role or were born ahead logged 100 transactions.
One more, made as its zone stopped, was answered *unknown* after 10 s. Before those fixes they logged none, and were refused in 1 ms.

## Cause

A gateway took connection number 1 for a session's first. But every client comes through an edge's core, which puts its own count of moves in the number's low bits. The gateway's tests bring their own `Hello`, so they did not see it.

## Fix

The edge's crate, which makes the number, now says whether it is that of a first connection that has not been moved.

## Test

`nothing_is_looked_up_for_a_first_connection_until_its_edge_has_moved_it` in `crates/gateway/tests/gateway/refusals.rs` fails without the fix.

## Cost

None.
