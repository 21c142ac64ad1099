# The phase of a world

## The problem

A pause was four things: a wrapper round the game's source, a job in the first zone, a version in a lease, and a writer's flag that a disputed clock set too. A second paused publish ended a move, closed the leases of loaded players, and a default export could not be paused at all. An exported world went on confirming calls.

## The design

`Phase` is `Playing`, `Paused`, `Exported` or `Moving`. A game is compiled and checked without it, and `with_phase` then stores it with the game. Every command reads it with `phase_of`, and only a plain publish leads back to `Playing`.

**The stored form is still an entry module.** Until `finalize`, a server of release 0.5 must read every game and stay paused, and it knows a pause only by that module's name. A field in the game would have needed both forms, and two ways to disarm hooks and calls.
With one form, a world that release 0.5 paused stays paused, and its servers also reject the calls of an exported world. Only `program/phases.rs` knows the names.

## Stopping calls at an export

| Option | Why it lost |
|---|---|
| A pause refuses players' calls | Live worlds pause for late loads |
| The export is refused while a gateway runs | A gateway that a service manager starts a minute later still confirms calls |
| Calls are declined, so that clients send them again | Players would wait with no word, and the new world answers such calls *unknown* anyway |

So the export publishes `Exported`, has every shard commit a transaction, and takes a moment only if each shard's game is at least that version. A shard never runs an earlier game again.
A failed export does not go back to `Paused`, since another export may have succeeded meanwhile.

## Rows that wait for their rooms

Refusing such a load in a pause too would have been simplest, but a move's files come in any order. Searching at the end of every pause would refuse a live world whose game had ended a dungeon meanwhile.
So a load marks the tables of the rooms that it lacks, as jobs in the first zone, and only those tables are searched. That needs no new record.
