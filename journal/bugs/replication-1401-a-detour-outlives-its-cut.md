# replication-1401: A detour outlives its cut, and strands rows if it is cut in its turn

**Status:** fixed

## How it showed

An independent tester found it on six real nodes, while attacking the fix of [replication-1045](replication-1045-a-cut-link-between-two-writers-strands-rows.md), which caused it. The link between two zones' writers was cut and mended. Then the link between the destination's writer and the follower that had passed the rows on was cut.
Rows that crossed waited for 29 s, although both zones committed and the link between their writers was good. That broke L3. Nothing was lost.

## Cause

A detour lasted for 30 s, unless its relay fell silent or another follower replaced it. The direct link was not tried meanwhile. If the sender was itself the other follower, nothing replaced the detour.

## Fix

A courier that gets no answer asks for the writer both through the detour and directly. An answer goes back the way that its question came, so a direct answer shows that the link works in both directions, and it ends the detour.

Dropping a detour as soon as it goes unanswered would be simpler, but a detour that is only slow could then never be used.

## Test

`messages_go_back_to_a_mended_link_when_their_detour_is_cut`, in `crates/node/tests/node/stopped_zones.rs`.

## Cost

While a detour lasts, each question for a writer is sent twice. A detour that works is still used for up to 30 s after the link is mended.

## Review

An independent tester reran the first case, and made 8,305 moves with ordered messages under cuts and kills. None was lost or reordered.
It found a further cost: late answers over a direct link that is slow, and not cut, keep ending a detour that works. With 2 s of delay there, a player made 42 to 88 crossings in 35 s, against about 250 before this fix. Release 0.2 has no detours.
