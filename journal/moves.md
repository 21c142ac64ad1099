# Moves and messages in a shard

Depart, arrive and release, trails and needs are as in `docs/guarantees.md`. These are the decisions that it leaves open. All
are reasoned, and held to the property test in `crates/shard/tests`, which mixes calls, deliveries, commits and failovers.

**Rows in transit are not kept apart.** They are the rows in the unacknowledged envelopes. A table of transits beside the
queues would be a second copy that could disagree with the first.

**An acknowledgement that releases no row makes no transaction.** A crossing already costs four: depart, arrive, release,
and the notice that its home takes. Dropping the notice's envelope would be a fifth, and every letter would cost three
instead of two. So that is only a note, which waits for the shard's next batch. If the writer dies first, its successor
sends the envelope again and is told that it is a repeat.

**A letter needs its first sender, not only the last shard that forwarded it.** It is the trap that trails avoid for rows:
gold goes from A by the taker's home to B, and a client that watches only A and B must not see it in both.

**A notice needs nothing.** It changes nothing that a query sees, and a need would make gateways wait on a shard for no reason.

**A row whose owner does not exist waits at that key's home.** It could be deleted, as it would have been a moment
earlier with its owner. But a game that hands an item to a player who has just gone has not asked to destroy anything, and
the destination may not say no. Sending it back needs a place that may by then be gone too.

**Full queues.** A call is run first, and declined only if its plan adds rows or letters to a full queue. Handlers, timers
and forwards always get in. That leaves one way to grow without bound, handlers that each send several messages, so at 64
times the limit sending fails there too, and the letter that was being handled goes back.

**Dead letters are never dropped unseen.** They may carry gold, so they are data, as rows are, and not a queue. An operator reads them a
page at a time, and asking for the next page can clear the last, so a lost answer loses nothing. A game that sends
messages to rows that may be gone should give the handler a `returned` part, even an empty one.

## Dead letters have no bound

Every other queue has one. We looked for one here, by reasoning alone, and each cost a promise. Dropping a letter loses whatever it carries (C7).
Leaving it in its queue holds up the rows behind it (L1). Refusing the calls of a shard that has many turns one game's mistake into an outage, and
timers would go on making them. So they are kept, and the operator is told three ways: a line in the game's log for each, `zonedb_dead_letters`,
and a warning in `zonedb status` that names the worst shard. `status --check` still passes, since a rolling restart waits on it.

That reasoning missed a narrower refusal, which is now built (`crates/shard/src/dead_letters.rs`). Once a shard has 64 MiB of dead letters, `send` fails only for a caller and handler
that already have one there. Nothing is dropped, and other calls go on. New callers share another 64 MiB, of which one run may take a thousandth of what is left ([access-17](bugs/access-17-new-guests-add-dead-letters-without-bound-and.md)).
