# One wait for a call, and fewer packets

## The problem

Among [400,000 players](reports/groups-400k.txt), a node made 6,800 writes a second for 7,100 commits, and its machine sent 1.4 packets for each write.
A call waited twice: for the next ask for [its echo](acknowledgements.md), and then for the next round. `workloads/many_nodes.toml` has the same load for each node, on twelve nodes.

## The changes

- **One ask a round, and the proposals follow its answer.** A node asked twice a round, and proposed by a timer of its own.
- **A round is no shorter than a commit.** A call waits for about two commits anyway.
- **Two nodes that dial each other at once settle on one connection.** Each used to send on the other's, so TCP acknowledged every packet with one of its own.
- **A busy node sends to an auditor ten times a second.**
- **Reading counts as work.** It was a ninth of a node's time, which the length of a round took for rest.
