# disks-13: Containers on one machine count its clock twice

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) restarted two containers on one machine with a clock 20 hours ahead, while another machine of three was down. They were confirmed, and a timer of ten hours fired.

## Cause

A node knew its own machine by its container's host name, but the map had named that machine after another container. So it was seated a second time.

## Fix

A node's own seat has the nodes of its machine on the map, and those with its kernel or the one under which it was listed at its start. The last matters after a reboot, when the map learns of the new kernel from one container at a time.

## Test

`the_containers_of_a_node_s_own_machine_share_its_seat` in `crates/node/src/time/tests.rs`.

## Cost

A node that has moved to another machine counts its former neighbours with its own machine until it restarts.
