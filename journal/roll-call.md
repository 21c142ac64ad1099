# Starting the logical clock

## The problem

Any writer that had heard no logical clock started one from its wall clock. A node that restarted out of reach thus made a second clock, and R7 orders two zones by their timestamps alone
([queries-150](bugs/queries-150-access-ends-by-the-clocks.md)). Gateways passed the latest timestamp between the parts, which only narrowed the window.
A node cannot tell "all have restarted" from "I am cut off" without hearing from all, so it now waits. Backups need the same event: a [timeline](timelines.md) begins when the clock does.

## Options

| Option | What became of it |
|---|---|
| Store the clock on disk | A stored reading says nothing of the time since, and a copy of the folders would have the same timeline |
| One round of answers, each under a second old and from a process older than that | The first design. It adds a second to every start of `zonedb dev`, and rests on timing |
| Two rounds, with the same process answering both | Chosen. No node had a clock at the instant between the rounds, whatever the delays. It costs two round trips, and a commit in the directory for the timeline |

Three more rules came from attacking the second option on paper.

- A packet of a process that has since died can arrive after its receiver has answered, and would bring the old clock back. So a node without the clock takes it only from an answer to its own question, and
  answering a roll call voids its questions. The same rule keeps a deposed writer of the directory and its successor from both completing a roll call.
- A node without replicas is in no roll call, since it may be gone for good. So it keeps no clock, and one that it has from before its replicas were moved is ignored.
- A node that asked only the directory's writer would make its zones wait for a stopped directory, against L3. So it asks each node with a replica in turn, one a tick.

A leader without the clock does not become a writer at all. A check in `admit` would have had to be repeated wherever a shard stamps a transaction, such as on an acknowledgement.

## Checks

The simulator fails any run in which a node with a replica gets another timeline than a running node with a replica has. In a fifth of the timed outages every node restarts and one machine is late.
The checker then requires both that no shard commits before that machine is back, and that all do soon after. In the other outages some node keeps the clock, and L3 has no new excuse.

## A timeline in a late packet

Seed 411600204 with `--focus shared` failed at `4175695d`, once in 30,000 seeds. A node's packets were held up for 2.4 s, in which every node lost power and a new clock started.
The rule against late packets covered only nodes without a clock. A node that had one took the greater timeline from any header, so the old process's packets brought the old timeline back.
No stamp went back, but the nodes disagreed on the timeline under which the backup is stored.

A header now gives only its stamp. If it names a greater timeline, the node asks the sender, and takes the timeline from the answer, as a node without a clock does.
Two clocks that both run still become one, a round trip later. `crates/node/tests/node/stamps.rs` has a test of each case.
