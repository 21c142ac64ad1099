# lark-1: A place in the queue of logins is lost at an edge that started after its client came

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of the second fixes (a model) queued four clients at one edge, started a second, and queued four more there. After 65 s the first four moved to it, and got places 5 to 8, in two runs of two. They got 1 to 4 if that edge had started first.

## Cause

By reading, a new edge has no limit on its openings until its first grant. So `note_turn` takes every earlier place for one whose turn has come.

## A fix to try

Advance the turn of an empty queue only once a gateway's grant has been heard. It has not been tried.

## Test

`a_place_is_kept_for_minutes_at_an_edge_that_is_younger_than_it` in `crates/edge/src/edge/tests/logins.rs` is expected to fail. It passes if that edge hears its first grant at once.
