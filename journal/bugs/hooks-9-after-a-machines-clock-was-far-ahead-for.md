# hooks-9: After a machine's clock was far ahead for 25 minutes, its zones answer `unknown` to every new player until that time comes

**Status:** partly fixed

## How it showed

A node and a gateway shared a clock that was a year ahead, and was then corrected. Afterwards 20 of 20 new players had their first call answered *unknown*, also after a restart of every server.

## Cause

A writer forgets old sessions, and then runs no call that was born before them. It believed its clock once the births of calls agreed with it, and on one machine they do. So it forgot sessions that were born a year ahead.

## Fix

A node compares its wall clock with its steady clock (`crates/model/src/jumps.rs`). Time that the wall clock has jumped over does not age a session, until the new time has lasted for a day.
Nor does time by which its clock is ahead of half of the nodes that it hears. That covers a machine that starts with a wrong clock.

**What is left** is a cluster in which *most nodes start* with such a clock, or keep it for over a day, such as a cluster on one machine. It cannot tell that from a world that has been switched off for a year, and it must forget at some time to bound its memory.
Nor can the damage be undone afterwards. Running calls that were born before a forgotten session, outside the spans of forgotten births, [was tried](../call-records.md#what-the-simulator-found-wrong-clocks),
and let a delayed call run after a later one of its session (C5).

## Test

In the node's tests, `a_zone_serves_new_players_after_its_clock_has_jumped_a_year_ahead_and_later_back` and `so_does_one_whose_writer_alone_has_started_with_such_a_clock`. What is left is shown by `so_does_one_whose_nodes_have_all_started_with_such_a_clock`, which is expected to fail.

## Cost

Memory: after a node's clock has been put forward by over 10 s, it keeps sessions longer by that much, for a day or until it restarts. It also does while half of the nodes that it hears are behind it.
Protocol between servers: each packet between nodes has 8 bytes more.

## Review

An independent review looked for a call that runs twice after a jump, and found none. Doubting a clock only delays forgetting, and a row still runs no call that was born before what it has forgotten.
