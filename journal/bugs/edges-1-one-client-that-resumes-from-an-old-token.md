# edges-1: One client that resumes from an old token in a zone of NPCs stalls every gateway in turn, and on a busy machine the edge closes everybody

**Status:** fixed

## How it showed

A player watched 3 m of a zone in which 8,000 rows move at 10 Hz, was away for 68 s, and resumed. Its gateway fell silent, and so did each one that the edge moved it to. All 8 honest players, in another zone, were closed, after 40 failovers. A gateway grew to 2.9 GB (L2, L4).

## Cause

A gateway undid and applied a picture's whole past, five million transactions, in one call. For an expired token it did that once for each replica. Freeing such a history was also done in one go.

## Fix

A picture keeps its past encoded, and is developed a batch at a time (`mirror/picture.rs`). Each poll gives that one slice, and as much again as the feeds have brought, with the shortest picture first (`Feeds::do_chores`). Batches that come meanwhile wait their turn. Old changes are freed in the same way.
If the past turns out to be long and no mirror has the rows yet, the gateway first fetches a picture without it, so that other players of that zone do not wait.
A picture that reaches no further back than the mirror is dropped undeveloped, so an expired token has one past developed and not three. Each replica still sends its past, within its budget for pictures.
In the same scene nobody lost a connection, the slowest answer took 0.1 s, there was no failover, and a gateway peaked at 1.7 GB.

The edge does not try to tell which client made a gateway fall silent, since all of that gateway's clients look alike to it.

## Test

`the_long_past_of_an_old_token_is_mirrored_in_slices` in `crates/gateway/tests/gateway/long_work.rs`, and `nobody_waits_for_a_mirror_while_the_long_past_that_another_asked_for_comes` in `crates/gateway/src/feeds/tests.rs`.

## Cost

On a busy gateway a new mirror is ready somewhat later, because frames are made in between. A resume over more than 400,000 changes on a gateway without the mirror takes one more picture. `zonedb_gateway_work_microseconds_total` now includes the building of mirrors.

## Review

An independent review read how pictures are developed and replaced, and ran 400 new simulator seeds and three runs of the fuzzer without a failure. An old token could still cause a long turn through its keys (queries-581, fixed). By reading, a resume that needs more of the past than the mirror has waits until another client's longer past is developed, which serves both. Live streams do not wait for it.
