# Placing clients by demand

## The problem

With 400,000 players, some gateways were overloaded for good while a third of their cores were idle ([whole-world-limits.md](whole-world-limits.md)).
The directory priced a starved town by the work that was done for it, charged border mirrors to nobody, and emptied and refilled five slow hosts.

## The model

`crates/directory/tests/plans/model.rs` runs the real planner against 22 processes of six threads. Its hosts lose the parts of their time that the run's did, in bursts.
The country's costs are fitted roughly to the run's counters. That a town's client costs about four times as much is a guess.

| From 30 to 80 s, mean of six seeds | Moves a player | Players' time in rounds of over two ticks | Busiest thread's demand over the mean |
|---|--:|--:|--:|
| Costs by work done, capacities by process | 0.61 | 15% | 2.5 |
| Costs by demand, capacities by thread | 0.27 | 1.4% | 1.14 |
