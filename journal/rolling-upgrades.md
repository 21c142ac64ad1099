# Rolling upgrades

**The problem.** The handshake refused any other version of the messages, so every release needed all servers stopped. A node also
raised its folder's format before it dialled anybody, so an operator who tried one machine could not go back. Records are encoded by
position, and a node takes one that it cannot decode for damage. An old server must therefore never be given a new record.

**The rule.** A release supports a range of cluster versions, and writes only what the cluster's version allows. `zonedb finalize`
raises that version in the map. The options below were reasoned about, and only the chosen ones were built.

## How servers learn the version

| Option | Against |
|---|---|
| Each pair agrees on a version | A record outlives its link. It is stored, fed to gateways and backed up |
| The map alone | A node with a stale map can store a new record from its leader. It could then feed that to an old gateway, or be put back on the old release |
| The handshake, with every link closed at the finalizing | It loses all messages under way, and ends every edge's channels at once |
| **The handshake, and an announcement on each link ahead of later messages** | One more small message on each new link |

So whoever gets a new record knows its version already, and has closed its links to old peers. A node writes the version into
`identity.toml` before it carries out another effect, and exits if it cannot. The backup agent puts it in each object's frame, where an
old reader can tell it from damage. Edges do not keep it, since they outlive a world that is restored to an earlier version.

A server exits on hearing that it is too old, so versions are compared after both proofs. Otherwise any stranger at a reused address could
stop it. Being too old is conclusive, because versions only rise. Being too new is not, since the peer may have missed a finalizing: the server
exits only after 2 s without any link. `Hello` keeps its layout, and the range is in a second note, so that release 0.2 still reports a
difference of releases and not a wrong secret.

## When the directory finalizes

The first design went by each server's last report. That may be a second old, so the command would fail just after the last restart, and
pass just after a server went back. Now only reports that come after the order count. A server can still go back between its report and the
commit. It then stops like one that was away, which costs a restart and no data. A second phase would close that gap, at the price of a
state that an interrupted command leaves behind.

There is no `--force`. A silent node that holds nothing is not waited for, and one with replicas is repaired or drained first.

## Two releases from one build

| Option | Against |
|---|---|
| A second build with a Cargo feature | `format` is under nearly every crate, so it is a full build, and `./test` is at its limit |
| A flag that changes only the advertised range | The old release would read the new record after all, so the test would prove little |
| **A role, in builds with debug assertions** | One reserved variant in `Edit` and one in `Message` |

Without the role, decoding the new variants fails as it does for an unknown one. The rehearsed record is in the directory's log and in the
deltas that every node, gateway and command reads. No rehearsed record is in a shard's log or on the link between edges and gateways.
Nor can a rehearsal show that a real release has gated its own changes.

## Results

- Three machines, each with a node, a gateway and an edge, went forward, back and forward, and were finalized under 12 players' calls, with no refusal, unknown answer or reset.
- A node of this release was started on one folder of a running cluster of `23e19fe7`. It exited with the reason, and no byte of the folder changed. After a full stop the folders opened.
- `--focus upgrade` passed seeds 1 to 60. With a planted bug, 9 of the first 10 seeds failed for a record that is written early, and all 10 for a finalizing that does not wait.
- The simulated network has no handshake, so it stands in for the refusal. The announcement is tested on real sockets, in `crates/net/tests/links.rs`.

## The test on a busy machine

At a load of 130 on 22 cores, one run in ten had 7 calls refused for overload, though at most 48 were under way. A node refuses a caller whose oldest request has waited for
12 slices of 5 ms, and a slice counted even if the thread was preempted for nearly all of it. A slice now ends only once the thread has used half of it.

| The loaded test | Refused for overload | Refused as unavailable | Unknown |
|---|--:|--:|--:|
| 12 runs, six at once on two busy cores, before | 576 | 7 | 8 |
| The same after, on a later main and a busier machine | 13 | 532 | 132 |
| 10 runs at once on nine idle cores, after | 0 | 0 | 0 |

The first two rows were not taken by turns, so they do not show that the change is innocent of the other two columns. At a load of up to 245, four of ten ordinary runs failed too.
A trace found no race in the restart: slow attempts use up a call's 1.5 s ([calls-2900](bugs/calls-2900-slow-hops-use-up-a-calls-time.md)).

## Review

These were run on three nodes and a gateway under four players' calls. Each player's last confirmed step was there afterwards, and each server of the wrong release exited with the reason.

| Scene | Result |
|---|---|
| A node is killed and goes back 0.2, 0.8 and 1.3 s after `finalize` starts | Twice `finalize` failed and named the node. The third time it had ended, and the folder's mark stopped the node |
| All nodes are killed once a folder is marked, and started with the old release | All refused their folders, and the new release opened them |
| A node can write no file during `finalize`, by a limit of 0 on file sizes | It exited with its folder unmarked, and later rejoined. A disk that is really full was not tried |
| That node starts with the old release: with live seeds, with a dead seed, and before all its peers | It stopped before opening the folder in the first case, and on meeting a peer in the others |
| An old backup agent is frozen through `finalize` | `finalize` passed after 10 s. The agent exited on waking, and the old release still verified its backup |
| Restores of moments before and after `finalize`, and from folders, across the three rehearsed releases | As documented |
| A cluster of `23e19fe7` is killed, started with this release, rolled to the next and finalized | Its folders opened, and its backups from before and after were restored |

The backlog's new rule still refuses a flood, after about 30 ms of the thread's own time. On a starved node that is a long wait, so some calls that would have been refused for overload are refused as unavailable instead.
