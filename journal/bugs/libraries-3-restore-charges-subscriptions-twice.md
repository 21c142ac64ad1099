# libraries-3: After a restore, a client's subscriptions count twice against its rate, and those beyond it fail for good

**Status:** fixed

## How it showed

An independent tester of the client libraries (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. **It takes:** a restore by the runbook, and a player whose connections to one gateway together have over half of its burst of subscriptions. That is over 32 for a guest, so it needs two tabs.

**The promise.** `docs/operating/restore.md`: "Clients get a reset (`BadToken`) and fresh snapshots." `docs/limits.md`: "The subscriptions of a bad resume token count as new ones", and a guest may make "10, after 64".

**What was seen.** A guest had two TypeScript clients with 24 subscriptions each, which is 48 of the 64. After the restore, 24 or 32 of the 48 failed with `limit`, and the client does not make them again.
`3_restore_charges_subscriptions_twice.py` showed it in 5 runs of 5. The control, with 16 each, held. So did one client with 32 behind an edge.

**The cause.** A library meets another history on two connections. The first only learns of the history and is closed, and the second resumes with packed-again arguments (`changeHistory` in `clients/typescript/src/core.ts`). Both bring the token.
`Connection::resume` in `crates/gateway/src/connection/subscriptions.rs` takes `rates.subscriptions` for each of the token's subscriptions on both, although with `foreign_ids` set it then refuses all that have arguments.

**Elsewhere.** By reading, `admit_subscription` also charges before `check_ids`, `take_rates` charges the zones and rows of queries without arguments twice, and the C# and Rust clients connect twice in the same way.
`journal/bugs/clients-810-bad-token-charged-at-each-move.md` was this mistake for an edge's moves.

**A fix.** Charge nothing for what `check_ids` refuses. Give back, or note as `interrupted` for the session's next connection, what a connection with foreign ids paid for and got no snapshot of.

## Fix

The queries of a connection that names another history count against a second set of its player's rates. Charging nothing for what is refused would not have been enough, since queries without arguments get their snapshots on both connections.

## Test

`the_subscriptions_of_a_client_that_meets_a_restored_world_count_against_its_rates_once` in `crates/gateway/tests/gateway/isolation.rs`.

## Cost

A client that named another history on purpose could subscribe at twice the rate. [gates-5](gates-5-another-history-doubles-the-rates.md) has replaced this fix.
