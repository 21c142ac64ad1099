# core-3: Calls that queue behind a crossing run at 23 a second, and the rest are refused

**Status:** fixed

## How it showed

An independent tester of the core (a model) sent 400 steps at once, each over a border. About 200 were refused after 8.5 s, although one by one they all took 3 s.

## Cause

A call used up its prompt attempts and its short pauses while it was behind others, so each slept for 40 ms once it came first. Its age ran out although its line was moving.

## Fix

Attempts count from when a call heads its line, and only the head pauses. A line now runs as fast as its calls would one by one.

A second change began a call's ten seconds again at each crossing before it. It was undone. In the simulator, players who called faster than they could cross then had backlogs that outlasted the faults by half a minute. Such calls could also outlast their player's arrival or lease.

## Test

`a_long_line_of_calls_that_each_cross_a_border_runs_at_the_pace_of_the_crossings` in `crates/gateway/src/router/tests.rs`.

## Cost

None. A call is still refused if those before it take over 8.5 s, as the documents say.
