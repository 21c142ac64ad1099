# What counts as a machine

**The problem.** A node's machine was its host's name. Each container has its own, so three containers on one host held all of a shard's replicas, and `zonedb status --check` passed.

| Option | Outcome |
|---|---|
| `/etc/machine-id` | Not built. Containers have their image's or none, and cloned virtual machines share one |
| The kernel's boot id as the name | Not built. A reboot would rename the machine, which ends the drain of an emptied node. And while its nodes return, they would count as two machines in the rules for restarts and clocks |
| The boot id only inside a container | Not built. A node on the host and one in a container would still be two |
| A joining node takes the name of another on its kernel | Not built. A pod that moves to another host keeps its name, and would stay one machine with those that it left |
| **Each member lists its host's name and its boot id, and the map derives the machine** | Kept |

The machine is the first name among the members with that boot id. It is worked out again at each change of a member, so all the code that compares machines is as it was.
Nodes on a bare host keep one name through a reboot. Containers count as two machines from the return of the first until the last has returned too, and the others are down for that time.
