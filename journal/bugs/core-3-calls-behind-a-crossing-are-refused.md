# core-3: Calls that queue behind a crossing run at 23 a second, and the rest are refused

**Status:** fixed

## How it showed

An independent tester of the core (a model) sent 400 steps at once, each over a border. About 200 were refused after 8.5 s, although one by one they all took 3 s.

## Cause

A call used up its prompt attempts and its short pauses while it was behind others, so each slept for 40 ms once it came first. Its age ran out although its line was moving.

## Fix

Attempts count from when a call heads its line, and only the head pauses. A call's ten seconds begin again whenever one before it has followed the row over a border.

The simulator showed that a call which carries its player's arrival must not get that time, since the arrival expires. Nor does a call whose connection has ended, which could then run after `onDisconnect`.

## Test

`a_long_line_of_calls_that_each_cross_a_border_runs_at_the_pace_of_the_crossings` in `crates/gateway/src/router/tests.rs`.

## Cost

The last of thousands of such calls can wait for well over ten seconds.
