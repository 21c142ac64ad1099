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
Those failures were not traced. Starved servers that miss a call's 1.5 s or a stopping gateway's grace would explain them. So "no failed call" is shown only for servers that get a processor.
