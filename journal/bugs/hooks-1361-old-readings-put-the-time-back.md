# hooks-1361: With all clocks right, old readings put a node's time back, and timers fire early

**Status:** fixed

## How it showed

An independent tester of the fix of [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) found it on real processes. That fix caused it, and no release had it.
Two of five nodes were paused for 40 s, and a moment later the other three. The two resumed first, and served their zones with a `ctx.now` that was 40 s in the past.
Timers of 30 s that were set then fired as soon as the three were heard again, 6 of 6 within 5 s (C9). No clock was touched.

## Cause

A node dated a reading of another clock by when it read the packet. Packets that had waited in a socket therefore made their senders seem slow by the length of the pause.
The node waited 3 s before it followed other clocks, so that newer packets could replace those. But a silent peer's last reading was never replaced, and kept its vote.

## Fix

A node now takes a reading only if it can prove that the reading is recent. Each packet carries the sender's steady clock, and echoes the last such value that the sender had from the receiver before it read its wall clock.
The reading was thus taken between the moment that is echoed and the receiver's next look at its own clocks. It is dropped unless those are under 2 s apart.
No pause of either node and no delay in the network can then make a clock seem wrong by more than 2 s, and a node leaves its own only for a difference of over 10 s.
That holds only for a pause that the steady clock counts, which a suspension of the machine is not: see [hooks-1580](hooks-1580-suspension-is-taken-for-a-jump.md). And the 2 s could still tip a difference of 8 to 10 s over the limit, until the fix of [hooks-1581](hooks-1581-slow-network-makes-a-clock-wrong.md).

Also, a reading votes against a confirmed time for only a second, so the clocks that outvote a node must be heard during the 3 s.
That rule alone was considered, and is not enough: a network that delays every packet keeps delivering old readings, and a node that has just started does not wait for 3 s.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_keeps_its_time_after_a_pause_in_which_the_others_fell_silent` and `nodes_keep_their_time_while_the_network_holds_every_packet_up` fail without the fix.
`clocks_that_have_fallen_silent_do_not_outvote_a_confirmed_time` in `crates/model/src/agreed_time.rs` covers the second rule.

## Cost

Protocol between servers: each packet between nodes has 8 bytes more. A node that starts learns of another clock after a round trip, and no longer from the first packet.
If it has a wrong clock and every round trip takes over 2 s, it goes by that clock, as one does that hears no other.
