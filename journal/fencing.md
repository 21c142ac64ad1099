# Two processes with one node id

**Problem.** The [rule for restarts](restart-rule.md) assumed that a node's old process has ended before its new one starts. A frozen process
never restarts, so it is never suspect. A follower was frozen and replaced, the replacement and the writer committed 20 calls, and the old process
then woke and elected the third replica, which had none of them. Copies of a live world's folders did the same with no fault at all, because they
dialled the live addresses on their map. The bug was found by operating a cluster from the documents. The model and the simulator had one process
for each id, so neither could have found it.

There are two questions, and the design keeps them apart.

1. **Safety:** whichever process takes an id, and whenever it does, no committed call may be lost. This uses no clock and no directory.
2. **Choice:** of two processes, the right one should stop. This uses timeouts, and a wrong choice costs what a restored disk costs.

## The options

Only the last was built. The others were rejected by the traces given here, so they have no measurements.

| Option | Why not |
|---|---|
| A lease from the directory | Safety would rest on a timeout, and a shard would need the directory (L3) |
| Refuse a second connection with one id | The frozen process has no live connection when its replacement starts, and each node would choose for itself |
| A voter is an id and a disk (Kafka's KIP-853) | It fences an empty replacement, which joins as a new voter. But a copied disk has the same disk id, so both copy scenarios remain. A wiped node would also need a membership change in every group, which takes a writer and the directory's new replica ids |
| A voter is an id and an address | A floating address or a DNS name can pass to the replacement while the old process still dials out |
| An epoch in each group's log | A restart would need a commit in every group, so a power cut of all nodes would have no writer to make one |
| **Crash vectors (Michael et al., DISC 2017), for each node** | Chosen. The restart rule already hears every other voter, which is the round trip that they need |

KIP-853 has one advantage: it never chooses between two processes, since an operator changes the voters. Crash vectors always prefer the later
process, and a copy is later than its original. That is why the second question needs an answer of its own.

## Safety

Each start of a process is an *incarnation*, and incarnations of one node are totally ordered. Every packet names its sender's. Each node keeps the
greatest that it knows of every node, which is its *crash vector*, and ignores packets from lesser ones (`crates/node/src/incarnations.rs`).

- **A node answers a starting replica only once that incarnation is on its disk.** The starting replica waits for every other voter. After that
  the old process has nobody to form a majority with, and all that it did before is under the new one's floor.
- **Each answer carries the vector,** so a voter that lost its disk learns it again. It then drops any answer that it had from a superseded process.
- **Each membership entry and each snapshot carries the vector.** A learner that the new process never asked may later become a voter.
- **Each acknowledgement carries the vector while there is a nominee.** A learner's new process asks only a majority, which need not include the writer.
- **A starting replica never repeats the vote on its disk.** The superseded process may have voted in a term in which its replacement voted
  for another candidate, and its disk may be started again.

The paper puts the vector on every message. Here an ordinary append or acknowledgement has 1 more byte, and a packet 20 more. The table is for each
node and not for each group, so a start costs each peer one small write, however many groups they share.

A node whose disk has failed answers without storing the incarnation, or a full disk would block its peers' restarts. It learns the vector again when
it restarts. To lose a call that way, a second disk must be lost before it has done so.

## Which process stops

`crates/node/src/node/identity.rs` decides. An incarnation is ordered first by how often the id has changed its address, and then by its start.

| The process | What it does |
|---|---|
| Starts at the address where its disk last ran, or that the map lists | Takes the id at once. A plain restart waits for no timeout |
| Starts at another address | Probes for 2 s under a random name, so that it is not sent the live node's traffic. It stops if the node answers, or if another node has heard from it |
| Has `--advertise` | Dials that address before it listens, and stops if its own id answers |
| Is told of a greater incarnation by a node that had accepted it | Stops: it has been superseded |
| Is told so by any other node, and the address is its own | Takes a greater incarnation and inquires again. The other was an earlier start that its disk has forgotten |
| The same, and the address is another | Probes. It stops even if nothing runs there: it is a replaced machine that has booted. Only a new, empty folder may go on |
| Has an empty disk, and a default id that the map lists elsewhere | Stops, and asks for an `--id` |

A folder that was refused because its node is running gets a file named `fenced`. Without that, a supervisor would restart the copy every second,
and it would win the first time that the live node was down for 2 s.

**Copies of a whole cluster that cannot reach the original** look exactly like a cluster whose every address has changed, which has always worked
without an operator. The first plan was a flag for that case, which would have made such a restart need one. Instead they go on once every node that has
a replica is probing and none has been answered. They store the old addresses and never dial them, and they give no gateway a map that still lists
them. The original does not know their addresses, so the two worlds never meet.

**The copies also dismiss the gateways on their map.** We first overlooked that the map has gateways' URLs as well as nodes' addresses. They stayed for
one lease, which is 10 s, and in an 8x8 world the staging gateway redirected all 12 test players to the live one. A 2x2 world hid this, because
gateways do not redirect in so small a world.

**A folder that has run in a staging world refuses the live secret.** The probe protects the original only from a copy's first start. After that the
copy is at its own address and takes its id at once, and its crash vector has later incarnations of every node. One staging node that was given the live
configuration stopped two live nodes within a second. So `identity.toml` keeps a fingerprint of the secret, and a folder that has changed both its address
and its secret never goes back to the old secret. The complete remedy is to give the copy a cluster id of its own. That id is in the map, the
directory's log, every file's label and every resume token, and a cluster that has only moved must keep it, so this was not built.

**Every change of secret must name the secret that it leaves.** The rule above missed a staging folder that had been filled from empty or copied in format 2,
since neither has seen the live secret. To such a folder the live configuration looks exactly like a new secret for its own cluster, so only the operator can
tell the two apart. `--previous-secret-id` does that, and a live configuration never holds a staging world's id. We considered letting a changed secret pass if
the address had changed too, which would save a step in the staging procedure. That would admit a staging folder that is put on a live machine. We also
considered probing first, but a probing node already exchanges maps.

**A gateway keeps to one branch.** A refreshed staging world has the same cluster id, secret and addresses as before, and other transactions at the same
positions. A gateway that was left running applied them to its old mirrors, and panicked when one updated a row that it lacked. Turning that assertion into an
error would have left the cases that give wrong rows in silence. So nodes that all move together draw a random *branch*, agree on the greatest, and name it in
each handshake. A gateway that is told a second one stops. The nodes serve no gateway until the map has their new addresses, which leaves them time to agree.
Comparing stamps at each resumed feed was rejected, because stamps are logical and two histories can share them. So was comparing the gateway's age with the
time of the copy, because a wrong clock would then stop healthy gateways.

**A replaced machine stays out whatever the map says.** It first took its id back if the map still listed it and its replacement was silent. We took that
for a restored disk, which costs nothing. That was wrong: the replacement's disk is then ignored although it is intact, so one real loss becomes two. With the
directory down, the writer and the replacement committed 5 calls. The replacement was killed, the writer lost its disk, and the old machine booted. The next call
committed at the position of the first of the five. The third replica has stored the replacement's incarnation, so the old machine now takes its word and stops.

**A disk of format 2 counts its moves from its map's version.** That release did not count them, so a node that had moved and a stale copy at its old address
both began at 0, and the later start won. The node that moved always has the later map. A takeover counts more moves than any such disk, so a replacement outranks a machine that
was away throughout the upgrade.

**A witness's evidence counts from its own first answer.** It first counted from the first probe, and a witness that had been frozen then reported
a dead process's buffered packets as new.

## Before the map has the new address

A process that has taken an id over can dial others, but nobody can dial it until the directory has changed the map (`crates/node/src/node/addresses.rs`).
That caused two outages on real processes. Two nodes of three that moved together waited for each other for ever, and so did the directory.
And while the directory was down, a replacement took its writers back where no gateway could reach them.

| Option | Verdict |
|---|---|
| Tell operators to list every new address in `join` | It is easy to forget, and does nothing for gateways |
| Put addresses in the crash vector, and send that to gateways too | It would be a second map, which every kind of server must merge (reasoned, not built) |
| **An unlisted node counts as unwell, and witnesses introduce unlisted nodes to each other** | Chosen. Only nodes change, and nothing is stored. The two moved nodes were whole after 9 s, of which 2 s was probing |

If every reachable replica of a shard is unlisted, gateways still cannot reach it until the directory is back.

## Evidence

The [model](membership-model.md) has a step that replaces a process and leaves it running. Its four earlier bounds have exactly as many states as before.
With one part of the rule taken out, it finds a lost commit within bounds where the whole rule holds:

| Taken out | Bounds | States with the whole rule |
|---|---|---|
| All fencing, which is the old rule | Three voters, one replacement | 27,286 |
| The vector in an answer; dropping a superseded answer; storing the vector | The same, then a wipe and a restart | 565,637 |
| The vector with a membership | A voter is replaced during a move | 1,636,556 |
| The vector with an acknowledgement | The learner is replaced during a move | 3,374,617 |

The simulator's fault `Twin` freezes a node, starts a replacement on an empty or copied disk at the same or another address, and wakes the old process
later. It also strikes during changes of members. With fencing switched off (`--plant heed-superseded-process`), 7 of the first 200 seeds fail.
With it on, seeds 1,000 to 3,999 and the first 2,000 with `--churn` all passed.

`crates/node/tests/node/fencing.rs` holds the real code to each part of the rule, and a test there failed when each of six parts was taken out.
`crates/zonedb/tests/cluster/fencing.rs` runs real processes. Six of its seven tests failed on the old code. The seventh is the staging procedure.

## Not covered

- The model has one replaced process in a run, and no order of incarnations. It does not repeat votes, and has no snapshots, so those two parts of the
  rule are reasoned. The first has a direct test.
- Several replacements at once are the subject of [disk-identity.md](disk-identity.md).
- A copy displaces a node that no other node hears for 2 s, since that is what a replacement is. Two such copies at once are two restored disks.
- A whole copy with the live secret can still harm the original, if one of its nodes cannot reach any live node while another can reach some but
  not its own original. A new secret, which the staging procedure requires, rules that out.
- If a node moved under format 2 and then lost its disk before it was converted, a stale copy at the old address still outranks it. And a stale copy that
  starts before the moved node has been converted holds the id until that node starts. Each counts as one restored disk.
- An old machine that has its replacement's address cannot be told from a disk that was restored there, and counts as one.
- A copy of folders of format 2 does not know that its secret has changed, so it shows clients the original's history. One that outlives its refresh must be reloaded ([backup-550](bugs/backup-550-token-of-an-earlier-staging-copy.md)).
- A shard with one replica has no other voter to fence anything. Only the probe protects it.
- `zonedb stop-waiting` skips a voter, which then has not promised anything.
- After a lost disk, with a clock that was set back, a process may take a forgotten start for a later one and stop. Its next start succeeds.
