# x-json-floor-ahead: A JSON client kept a position that was ahead of the log

**Status:** fixed
**Class:** hang

## How it showed

An independent tester of frames (a model) found it by reading. It has not been shown on real processes, where it takes a log that has lost transactions.

## Cause

The translator only ever raised the positions that it keeps for a JSON client. After a `BadToken` for a token that was ahead of the log, that position became a floor once its zone left the frontier.
A later resume has a good token, so its gateway would believe the floor, and wait for it.

## Fix

A frame's end replaces those positions.

## Test

`a_position_that_was_ahead_of_the_log_does_not_become_a_floor` in `crates/protocol/src/json/mod.rs`.

## Cost

None.
