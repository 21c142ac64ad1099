# Changing a group's members

**Problem.** Replicas were replaced one voter at a time: promote the new one, and then remove the old. Between the two there were four voters.
In a move between two nodes of one machine, that machine had two of them, and losing it left the shard without a majority for good
(seed 204391). The planner avoided such moves, but with just three machines there is no other way to drain or repair a node. The other order
passes through two voters, and seed 2228 destroyed one of those.

## A swap is one step

A move is now four memberships: learner, nominee ([restart-rule.md](restart-rule.md) says why), swap, and its end. The swap is Raft's joint
consensus. With `{1,2,old}` and `{1,2,new}` each needing a majority, 1 and 2 are enough, and so are 1, old and new. A group never has any
other number of voters than the world's, and the planner's rule against moves within a machine is gone.

- **The writer picks whom the newcomer replaces:** a voter on the same machine if there is one, and otherwise a dead one first. The map
  lists who is leaving and not in whose favour, and two moves can overlap.
- **A swap can end either way.** If the newcomer has died and the old voter has not, the newcomer is dropped. Going forward would swap a live voter for a dead one.
- **raft-rs changes its configuration by legal steps, and may commit after each.** Ours are whole lists that a truncation can take back, so
  getting from one to another can pass through a configuration that no log ever held. `install_members` walks there with raft-rs's `Changer`
  alone, and lets Raft act only at the end (reasoned: we did not build the other way).

## Making the simulator press there

Each step lasts one commit, so faults at random moments almost never met one: the bugs above took thousands of seeds or more.
`zonedb-sim --churn` keeps draining and losing nodes, and *ambushes*: when any node writes a membership, it may lose some of what that node is
sending or make a member lag, and then destroy, wipe, crash or pause one of the nodes named. One ordinary seed in ten runs like this too. Three more things changed:

- Every membership that is written must have a majority without any one machine.
- Once a destroyed machine has been replaced, another may be lost. Clusters of three machines can lose one, since a fourth joins.
- In four churning seeds of ten no node restarts, and then the operator's override is never given. Before, it was given after every destruction, and
  could have hidden a group that needed it for no reason.

| `--churn` seeds, each with about 30 memberships and 25 faults | Failed |
|---|---|
| 1 to 1,000, with a swap made to count as four plain voters, and the check of memberships off | 22 |
| 1 to 13,500, as first written | 1 |
| 20,000 to 44,999, with that mended and runs with no override | 0 |
| 100,001 to 112,000, with all that follows mended and members that lag | 0 |

**What it found** (seed 6400, one in 13,500). A follower slept through its leader's handover and removal. The old leader followed its heir, who had
removed it and so told it nothing, and it never had cause to speak. The follower went on turning the heir away as a usurper. We had argued that a
replica that stops leading always ends up telling its followers, and had already patched that argument once (seed 58361). It is no longer
relied on: a follower that turns a candidate away asks its leader, who says so if it does not lead.

Seeds 402 and 587 showed, within half an hour of its landing, that the fix for the next bug could leave a replacement waiting for ever. Both were
runs with no override. A starting replica had a list of reasons to ask a witness again, which had already grown twice. Now it asks everyone once a second.

**What it did not find** was the worst one, the wiped witness of [restart-rule.md](restart-rule.md), which came from reading. It takes a laggard, a move within a
machine, a wipe and a pause, in that order.

**Nor did it find** that a power cut just after a move stopped the shard ([replication-1](bugs/replication-1-power-cut-after-a-move.md)), because no ambush slowed a disk. `--focus power-cuts`
lets the members' disks hang from the moment that a membership commits, and then cuts all power, or else fills them one after another. Every seed of every kind now checks after each turn of a node that
no committed entry has been replaced, and that every later leader has them all.

## The pace of repair

We had taken seven replicas a second for the cost of copying, or of the directory's rounds. It was the window. The planner gave a node four at a
time, and learns that one is done from a report a second or two later. Real node cores in simulated time, with 400 nearly empty zones on 12 nodes
and one node lost (`a_lost_nodes_hundred_replicas_are_rebuilt_within_seconds`):

| At a time, a node | 100 replicas took | Versions of the map by then |
|---|---|---|
| 4 | 13.6 s | 17 |
| **16** | **3.1 s** | **9** |

Reporting and planning more often was the other way. It was not built: every version of the map is saved by every node, and a wider window
makes fewer. Sixteen is also what a node that has been wiped fetches at once. What it does to latency with large zones was not measured. Drains still go two at a time.
