# leads-23: After a restart, players see none of their own steps for up to 16 s

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, against L1, and probably part of queries-2631 or queries-1963. The query is only `keys(q.caller)`, but each of twelve players owns 500 rows and keeps changing zones. The longest wait was over 4 s in 4 runs of 5, on a very busy machine. After a rest of 10 s it was at most 0.5 s, in 3 runs of 3.
Probes showed that it needs no upgrade and no token, that a restart of the gateway alone gives up to 5 s, and that it does not show with one player or without owned rows. In one the gateway used 6.5 s of processor time, against 1.1 s after a rest.
The cause is not traced. A guess is that a new mirror's recent past (`crates/gateway/src/feeds/supply.rs`) brings all the owned rows' moves.

## Test

`testing/known-bugs/leads/23_new_gateway_shows_no_steps_for_seconds.py` is expected to fail.
