# disks-9: A machine that `stop-waiting` has named does not stay named

**Status:** open

## Where it stands

The wait remains. The status says to run `zonedb stop-waiting` again, which ends it, and the runbook no longer says that the machine stays named. A restarted node cannot tell these histories apart (reasoned):

- Node 3 is named, and stays down. Node 1 restarts.
- Node 3 is named, and the logical clock starts. Node 3 comes back and gets that clock while node 1 is down. It is then cut off, and nodes 1 and 2 restart.

A stored name would start a second clock in the second history, and two clocks misorder the zones that they stamp. Passing the name on from another node's memory has the same flaw if that node was cut off throughout. Neither was built.

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. **It takes:** a power cut, a lost machine and a doubted folder, with an operator who follows the runbook.

**Promise.** `docs/operating/stopped-shards.md`: "If the command fails because some shard has no writer after 30 s, go to the next section. The machine stays named."

**Seen,** with `9_named_machine_does_not_stay_named.py`. The next section says to stop a node, adopt its folder and start it. If that node then writes the directory, the world waits for the named machine. The status does say to run `stop-waiting` again. It showed in 3 of 3 runs. In the control the other node is adopted, and the world goes on.

**Cause.** `Order::Override` in `crates/node/src/node/cluster.rs` stores the name in `Trust`, but `RollCall::waived` (`roll_call.rs`) is only in memory.

**Direction.** Store it until the next timeline begins, or pass it on in the answers to a roll call. Otherwise the runbook must say to run the command again.

## Test

`testing/known-bugs/disks/9_named_machine_does_not_stay_named.py` is expected to fail.
