# Large rows and large transactions

**The problem.** A link dropped any message over 32 MiB, and nothing kept a Raft entry under that size. A writer that had stored such an entry sent it for ever, so its
zone refused every call, also after a restart of every node. One guest could make such an entry by leaving 1,024 outcomes unsettled in each of 400 sessions and stepping
over a border. Deleting a row that owned 35 MB did the same. Just under the limit, 73 border steps wrote 12 GB of log. These figures come from an attack from outside.

The game's own limit of 8 MiB of writes did not help, because the log holds more than the game writes: old values, owned rows, timers and call records.

## The options

They were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Reject every transaction over 32 MiB | A row that had grown too large could never move or be deleted, and a shard that already had such an entry would stay stopped |
| Drop outcomes until the record fits | A call that is sent again would be answered *unknown* because of what another caller did |
| Raise the link's limit, and nothing else | One guest could still write gigabytes of log |
| **Let links carry whatever a log can hold, and bound each source of growth where it grows** | Chosen |

## What was built

- **Links** carry any entry that a log can store. Part of a large message counts as a sign of life, since the sender's heartbeats are queued behind it.
  That alone lets a stopped shard recover.
- **A transaction is measured** from its plan, before it takes effect (`crates/shard/src/sizes.rs`). One row that it moves or deletes, with all that this row owns, is exempt from the
  ordinary limit. What a row owns has a limit of its own, which never refuses a write that makes it smaller.
- **One caller's large moves** are limited to a rate, because a bounded move can still be repeated without end.
- **Call records** that are too large to travel [stay behind](call-records.md#no-caller-can-spoil-anothers-calls).

The limits are in [limits.md](../docs/limits.md#quotas). `crates/zonedb/tests/cluster/large_rows.rs` moves and deletes 36 MB on real processes, also over links of 100 Mbit/s.
Its test of recovery makes the stopped state with relays that drop what the old links dropped, and not with the old binary.

**Bytes were not the only cost.** The first limit allowed an owner 250,000 empty rows. In a development build on a busy host, `ctx.delete` of that owner took 174 ms on one node and 347 ms on the next, where the run
was rejected for its time. The first node then spent so long on the transaction that it lost its lead. Taking the owned rows out of the run's time would be worse, because each new writer would run the
same timer and be deposed in turn. So a row now counts as 512 bytes at least, which allows 65,536.

## Owners that gifts have made too large

A zone cannot refuse a row that arrives, since its sender has already committed. So gifts from other zones took an owner past its limit. Beyond about 128 MiB it could
not move. With 1,250,000 rows its deletion was rejected, and the attempts held the nodes for about a second each and caused elections. Folders of `1f32755` can hold such
owners too, because that version had no limit. The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Send a gift that does not fit back to its giver | A row has no sender. It may have been inserted straight into its owner, and its table may allow no other place. Old folders would stay stuck |
| Leave the gift in its queue until there is room | Everything behind it in that queue would wait for one player (L1) |
| Keep the gift beside its owner, hidden until there is room | It needs a stored mark that logic, queries and the checker all understand. Old folders would stay stuck |
| Treat what does not fit as a gift that came after the deletion | The rows would stay for ever, and the key's next row would inherit them |
| **An owner that is too large goes alone, and its rows follow in bounded transactions** | Chosen |

The rule is in `crates/shard/src/large_owners.rs`. It applies above 40 MiB, a quarter more than the limit on writes, so that a few gifts to a full owner change nothing.
Each later transaction takes a thirty-second of that, or at most 2,560 rows, and the node's bound on uncommitted bytes paces them.

Logic must see neither half done: a run could hand on an item for which the deleting run had already paid, and a reply could miss the items that it is to release. So the owner and its rows are
*withheld* from logic until the last step, and what is addressed to them waits ([logic-6](bugs/logic-6-reply-overtakes-a-large-owners-rows.md)). The errands and the marks are in the shard's durable
state, so a new writer finishes them. At first a move hid nothing, and a deletion stopped all the zone's logic, which two players could use to [stop a zone](bugs/access-16-deleting-a-large-owner-stops-its-zone.md).

**A folder of `1f32755`.** That release made an owner of 1,250,000 rows, and a development build of the new code opened its folders, on a shared host with a load of about 30.
The first version listed the rows from the writer's index of owners. Each new writer had to build that index first, and the move's call ended unknown after 88 elections,
although the rows did arrive. With one pass over the shard's rows instead, the move was answered in 0.8 s and its rows had arrived 12 s later, with one election.
The deletion was answered in 0.7 s and done within 6 s, with none. Each figure is from one run.

**The simulator.** In a temporary build, every owner counted as too large, and the checker let owners go without their rows. All of 1,000 seeds passed, with 177,269 steps of moves and 16,606 of deletions.

## Not covered

- Gifts can make a row own a little over 160 MiB. The transaction that moves or deletes it lists the ids of all its rows, and a writer's
  index of owners is built in one pass. Both take time in proportion to the number of rows. At 1,250,000 rows that can cost an election. The largest owners in the tests have 250,000 rows and 140 MB.
- A run that calls `ownedBy` on such an owner can run out of time. Moving and deleting do not need that call.
- Subscribers do not see the steps ([logic-131](bugs/logic-131-subscribers-see-a-large-owners-steps.md)), so a gateway that mirrors a deleted owner's rows drops them all at once, which also takes time in proportion to their number.
