# disks-9: A machine that `stop-waiting` has named does not stay named

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) cut the power of three real nodes, lost one machine and copied another's folder. As the runbook says, the tester named the lost machine, and then restarted the other node to adopt its folder.
If that node came to write the directory, the world waited for the named machine again.

A developer (a model) then found the opposite fault on the cores. A node answered a roll call, and was frozen before it got the clock. The named machine came back, got the clock and was frozen too, and the rest restarted. The first node woke, left that machine out of its own roll call, and started a second logical clock.

## Cause

The roll call kept names only in the memory of one process, and for as long as that process lacked the clock.

## Fix

A name holds for one outage. A node passes its names on to the first process whose roll call it answers, since no other can have started a clock meanwhile. The caller uses those that its own disk has too. Since release 0.5 no disk has names, and it uses those that a running node has passed on with its answer to an inquiry.
Every answer also has its sender's crash vector, which ends the name of a node that has run since. Both take cluster version 2.

If every node that was told has restarted, or one caller has given way to another, the status may ask for `zonedb stop-waiting` again. A stored name alone cannot tell these histories apart:

- Node 3 is named, and stays down. Nodes 1 and 2 restart.
- Node 3 is named, and the clock starts. Node 3 comes back and gets it from node 2, and is cut off. Nodes 1 and 2 lose power before either has stored that.

## Test

`a_machine_stays_named_while_another_is_restarted_to_adopt_its_folder` and `a_name_from_before_the_clock_started_does_not_start_a_second_clock`, in `crates/node/tests/node/names.rs`.

## Cost

Each answer to a roll call has some tens of bytes more for each node.
