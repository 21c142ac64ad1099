# k-ban: A player who is banned without a kick plays on

**Status:** open
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. With no fault, the player keeps its connection until the next publish, reconnect or move. [checks-5](checks-5-a-move-needs-the-players-shard.md) is the same beside a stopped zone.

## Cause

`onAdmit` runs only at those times.

## A fix to try

Run `onAdmit` again when another caller's transaction changes what it read, and kick on a refusal.

## Test

[`k/ban.py`](../../testing/known-bugs/k/ban.py) is expected to fail.
