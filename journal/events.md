# Events

## The problem

A game had to insert a row and delete it by a timer to show a hit or a howl. That is two transactions, a timer, and a row in checkpoints and snapshots meanwhile. A published game that we compared with has 45 kinds of event.

## Options

| | Against |
|---|---|
| Send events beside the log, from the writer to gateways | They would be lost in a failover or a resume, have no order with rows, and could show what never commits |
| Insert and delete a row in one transaction | A transaction logs net changes, and every reader of the log relies on one change for each row |
| **A change that alters no state** | An event costs a replicated write |

We built only the last. `Change::Emit` holds a row of a table that has no key. A mirror keeps it in its history and not among its rows. Feeds, filters, frames, tokens and edges then treat it as an insert,
so ordering and exactly-once delivery needed no new mechanism. The gateway changed in about ten lines.

## Where an event is logged

A watcher reads only the shards that its query touches. If a wolf howled at a point over the border and its own zone logged that, watchers who are wholly on the other side would miss it.
Refusing such an event would fail just when a player steps over a border and emits at the new position.

So an event is logged where a row with the same place would be. If that is another shard, it travels as a message with a reserved handler name. Messages already chase a moving row,
go round a stopped home and arrive exactly once, and the checker already counts them. A new kind of envelope would have had to repeat all that.

## How it is checked

The checker owes a subscription each matching event as it owes an insert, so S1 to S5 apply unchanged. S8 checks where each event is logged. The simulator's extended game emits events near, far and to moving or absent
players, and watches them by area, by owner and by a column. In 300 seeds, 1,888 events crossed zones. It finds two planted bugs: an event that is logged by the zone that emits it, and a new mirror that leaves events out of its history.

## Not covered

- Events that travel to another zone have no order with each other if they take different ways.
- A reset drops the events that the client had missed, and does not say how many.
