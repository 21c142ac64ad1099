# Running a game's TypeScript

A writer must run 60,000 calls a second on one core and do everything else too, so the aim was 3 µs for a `move` and 5 µs for a `give`.
One QuickJS context serves all the shards of a thread, which is only right if no call can leave anything in it.

## What a call costs

`cargo run --release -p zonedb-script --example cost` runs Driftmere against a host that is only a map. Medians of three runs, on a
32-core machine that was about half busy with other work. A busier run gave up to 6.5 µs for the `give`.

| | As built | With object layouts pinned |
|---|---|---|
| `move` | 1.2 µs | 1.3 µs |
| `give` in the zone: two rows read, two written | 4.1 µs | 3.8 µs |
| `give` by a message | 2.9 µs | 2.8 µs |
| `give` rejected | 1.8 µs | 1.6 µs |
| `attack` in the zone | 3.8 µs | 3.6 µs |

Names are interned once, host functions are native, and values go straight between packed cells and objects.
A rejection throws one error that was made at load, since a new one records the stack.

I expected to need QuickJS's C interface, and a lazy getter for payloads. Neither was tried, because rquickjs's safe values and eagerly
copied rows met the aim. Rows are therefore plain objects, which spread and print as one expects. The profile is flat: the interpreter is 8%,
and no other function is above 5%. `add_shape_property` (4.7%) led to the second column: keeping one object of each row layout alive.
The gain is within the noise between runs, so it was dropped.

## No state outside tables

Refusing top-level `let` and freezing the exports is not enough: `const next = (() => { let n = 0; return () => n++ })()` passes both.
The options, all reasoned and none timed:

- A fresh context for each call. Loading takes 7 to 15 ms (measured), so no.
- Refuse every closure that assigns to an outer variable. That also refuses `rows.forEach((row) => (sum += row.gold))`, which is harmless.
- **Ask at load.** Each scope with captured variables gets a line that reports them, if the game is still loading. Only those scopes outlive a call.
  Their values are frozen, and the game is refused if a closure assigns to one. A call pays for reading one global.

What cannot be frozen (typed arrays, iterators, `#fields`) is refused as a constant, and `Map` and `Set` are made read-only by hand.
`tests/logic/no_state.rs` has every trick that I could think of.

## A budget without a clock

A deadline would reject good calls on a paused or busy machine, and would differ between runs of one simulator seed. So a run gets a million
steps (calls and turns of loops, [each with some branches](bugs/promises-6-a-run-is-rejected-after-half-of-its.md)), and 32 MiB. QuickJS's built-ins do not all yield: a string search is quadratic and counts as one step. They are
wrapped to pay their worst case in advance, and large allocations and host functions are charged too.

The tests found two faults in the first version:

- The memory limit was on the whole heap. A call that ran out while building a cycle left garbage that the collector had no reason to visit,
  and the *next* call failed. The limit now counts from the heap's size as each run begins.
- `while (true) n++` was blamed on the function's first line, because QuickJS notes its place only at calls. Each loop now starts with an empty one.

## And a clock after all

Operators are not metered, and `ctx.within` is charged for the rows that it returns, not those it looks at. To count operators, every one
would have to be rewritten into a call, since any may be given a long string (reasoned, not built). But replicas copy effects, so a
rejection need not be repeatable, and a thread's *processor* time stands still while it is paused or waits for a core. So a node also
rejects a run after 250 ms of that. The clock is first read 2,000 steps into a run, so 10,000 short calls read it fewer than ten times.
The simulator loads games without it. Processor time until the rejection, one run each on a busy machine:

| An endless loop of | Steps alone | With the clock |
|---|---|---|
| `n++` | 16 ms | 16 ms |
| `map.get` of a 64 KiB key | 615 ms | 256 ms |
| `===` on two strings of 1 MiB | 16 s | 392 ms |
| 1,000 statements of arithmetic | 25 s | 508 ms |
| `===` on two strings of 8 MiB | not run | 1.2 s |

QuickJS lets us look only every 10,000 steps, a number that is compiled into it, so a game could overrun by twice 10,000 of its dearest
steps, as the last row shows. We had written that closing this takes a patched QuickJS, or a process that can be killed. It does not: we already
rewrite the game. Each loop and function now counts down a variable of its module, and every hundredth calls the host (`glances.rs`). A run's first
such call reads no clock, so short calls still read none. The branch is itself a step to QuickJS, which is given back. One run each:

| An endless loop of | Every 10,000 steps | Every 100 turns |
|---|---|---|
| `===` on two strings of 8 MiB | 2.1 s | 271 ms |
| `<` on the same | 3.9 s | 292 ms |
| 1,000 statements of arithmetic | 538 ms | 254 ms |

A `move` took 1.11 µs both ways, and a `give` in the zone 3.84 µs without and 4.05 µs with: the best of three runs each, which differed among
themselves by more. A bare loop of 400,000 additions pays most, 22 ms for 14. A game gets this when it is next published.

That left built-ins, and code with no loop or call, which were never interrupted. [A watchdog now stops those](stopping-scripts.md).

## What an abandoned run leaves behind

Two faults were found by misusing a running cluster after runs could be abandoned.

**QuickJS does not check its stack everywhere.** A chain of 100,000 iterator helpers aborted all three nodes, since the client sent the call again to each new writer.
Metering those built-ins would mend only the two recursions that we found. So the fault handler that abandons a run for its time also does so for a fault at the
end of the thread's stack. The host's functions refuse to start within 256 KiB of that end, so that the jump never leaves one of them halfway.

**The jump skips Rust's destructors,** so every string that the host had copied out of the engine leaked: 10 to 64 MB a call in the cases tried. Copies are now cut at what a row or a
message can hold, and those that must last while the game's code runs are kept on a stack that the next run clears (`copies.rs`). An abandoned run can still leak the text of
one error or log line, or the one row that the watchdog interrupts.

## Handlers across a publish

Arguments were stored by place, until [each parameter kept its number](signatures.md). After a publish that removed a handler, its messages became dead letters and its timers were dropped with a
line in the log. One that swapped two parameters of a type had them misread in silence. Asking every shard what it has under way would
race with the old code, which is still sending. So `zonedb publish` compares the two programs' declarations, as it does tables, and the operator
must name a handler to break it. Handlers stay out of the schema, which clients get.

**The other direction** lost effects. Nodes hear of a publish one by one, so a letter for a *new* handler could reach an old game, which sent it back,
and a timer could fire under one after a move or a failover, and was dropped. The options, reasoned and not timed:

- A version in each letter and timer. It is exact, but changes what every log and checkpoint holds.
- A writer does nothing under a game older than its shard has seen. That stops calls for as long as the directory is down, against L3.
- **One version for each shard,** the latest that it has run or been sent anything by. It is a note in the log, once a publish, and rides with each
  parcel of envelopes. At first a writer with an older game only left timers and letters alone, while calls went on and rows arrived.

That was not enough: the old game met rows with new columns, variants and owned rows ([logic-3](bugs/logic-3-older-game-meets-newer-rows.md)). Now a writer
takes no envelope, border update or copy of the shared tables from a sender with a later game, so its own zone carries on with the old one. Only a failover
can put a shard on a node that is behind it, and that writer then does nothing. `crates/shard/src/versions.rs` has the rule.

The wait is short, since every packet says which map its sender has, and the receiver asks for it: the directory is not needed. A node that cannot *load* the
new game tries again at growing intervals, and fails `zonedb status --check` meanwhile. `crates/node/tests/node/publishing.rs` has the three ways to meet an old game.

## What waits for a new game

A game that takes more than a million steps to load is loaded on another thread, and is published once the nodes have loaded it.
Nodes take up a new game one by one, from the directory or from each other. Until a node has it, its calls run the old one. No row, message or timer
meets a game older than the one that wrote it: whatever would bring them together waits until the node has caught up. So a new table, variant or handler and the code that uses it
can be published together. A call or a connection also waits if the node lacks the call, or if it would otherwise miss a claim or the `onAdmit` hook.
A stream waits until its gateway has the game that wrote its next change.
