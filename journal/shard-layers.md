# The layers of a shard

## The problem

By `scripts/structure.py`, 37 of the shard's modules formed one cycle, and `Transaction` had 159 methods. Each feature's file held its stored type, its part of the writer and its steps of a transaction.
So the state imported every feature, and every feature imported the state.

## What we chose

Each feature was cut along those lines, into the layers that [ARCHITECTURE.md](../ARCHITECTURE.md#the-layers-of-a-shard) lists. There is now no cycle, and `Transaction` has about 70 methods, all in `txn`.
Seeds 1 to 24 gave the same digests before and after.

| Option | Verdict |
|---|---|
| Move whole files into folders | The cycle would only have run between folders |
| An extension trait of `Transaction` for each feature | Each signature is written twice, and a call does not say where it goes |
| Functions that take a transaction | Chosen. A call such as `holding::hold(tx, message)` names its module, so the script sees the dependency |

Our first guess was that `txn` could know nothing of moves or messages. But any run may move a row or send a message, and a departing row takes its timers, leases and records along.
So the sending half of each feature is in `txn`, and the features above it are the receiving halves. For the same reason `Writer` still holds most features' schedules and accounts.

## Meanings that were hidden

- A shard searched a rejection for "for one transaction" to tell whether a run had met a limit. A game's `onConnect` that threw those words had its player turned away. A failure now has a kind.
- A call whose name began with `?:` was an inquiry. Between servers it is now `Function::Inquiry`. The JSON translator still marks a call that must not run in that way, since it hands the gateway only the binary protocol's messages. The prefix is private to `protocol::Call`.
- Most of the system state was skipped by serde and appended to a checkpoint by hand. A checkpoint is now all the fields in order under a number, and one migration reads the earlier layout. That adds about 30 bytes to each.
