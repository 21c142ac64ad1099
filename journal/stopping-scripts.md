# Stopping a script, and sharing the thread

**The problem.** Attacks from outside found three ways for a game to stop a node, although each run had [a budget](game-runtime.md#a-budget-without-a-clock).

1. QuickJS frees a half-built object when an allocation inside `bind` is refused. Seven calls killed two nodes of three.
2. `flat(Infinity)` on shared nested arrays neither yields nor allocates, and hung two nodes of three.
3. 300 timers whose handler loops for ever each kept within the budget. Together they caused 900 elections, and 16% of other zones' calls were refused.

## One run

The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Wrap `bind` and `flat`, as other built-ins are wrapped | It mends two instances. Every other allocation and loop in QuickJS would remain unproven |
| Run scripts in a process that can be killed | A call takes a few microseconds, and each row that it reads would cross to that process |
| **Abandon the run, and restore the engine's memory** | Chosen |

All of QuickJS's memory, with its allocator's state, is one mapping (`crates/script/src/arena.rs`). A game keeps nothing between runs, so an image that is saved after loading is valid before every run.
No allocation is ever refused. The allocator jumps out of a run that has spent its budget and a reserve, and the image is copied back. A watchdog thread stops a run that computes for too long: it makes the
mapping inaccessible, and the fault's handler makes the same jump. A run pays two atomic writes for the watchdog.

The price is unsafe code with a rule that the compiler cannot check: the Rust frames that a jump skips run no destructors (`crates/script/src/guard.rs`).
`a_run_can_be_out_of_memory_at_any_allocation` and `a_run_can_be_stopped_at_any_instruction` test it.

## Many runs

A bound on each run does not bound their sum. `crates/node/src/scheduler.rs` gives timers, messages and hooks 5 ms of each turn, after which the node sends its heartbeats and reads its input.
A run of 2 ms or more is also a debt of its function in its zone. Slow runs may take a quarter of the thread in one zone, and half in all zones together.

Dropping a timer that keeps failing would be simpler, but would break C9. Charging the whole zone would let one bad handler hold up the zone's good calls. Quick runs incur no debt, so one busy zone can still use a whole node.

## Not covered

One run can still hold the thread for its 250 ms, and the node's other zones wait for that long.

## What counts against a run

A run whose time ends inside a built-in, or in code with no loop or call,
is stopped where it stands about 20 ms later, and its rejection names the call or handler instead of a line. So does the rejection of a run that
overflows the stack inside a built-in, such as with a chain of 100,000 iterators.

The time that a new writer takes to build an index does not count against any run, except a tick or a start hook in a zone of at most 1,024 small rows, where it is next to none.

The first tries of a slow start hook take half of the thread, beginning with the zones that are called. Each zone's other logic waits for its try.
