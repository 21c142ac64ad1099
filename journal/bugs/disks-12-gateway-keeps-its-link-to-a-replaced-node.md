# disks-12: A gateway keeps talking to a replaced node's old process, and refuses its zones' calls

**Status:** open

## How it showed

An independent tester of disks and clocks (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **It takes:** a node that is cut off from the other nodes but not from a gateway, and its replacement.

**Promise.** `docs/operating/grow-and-shrink.md`, Replace a machine: "You need not be sure that the old machine is dead." L3: only a stopped shard holds up calls, and here none is stopped.

**Seen,** with `12_gateway_keeps_its_link_to_a_replaced_node.py`. Calls commit during the cut, until the replacement takes its writers back. Then none commits for 30 s, while `zonedb status --check` passes. It showed in 5 of 5 runs. In the control the gateway is cut off from the old process too, and calls commit.

**Cause.** `Net::set_address` in `crates/net/src/net.rs` changes the address for the next dial, and leaves the open link as the route. The old process answers pings, so that link never ends. Only nodes tell a process that it is superseded.

**Elsewhere.** By reading, every user of `Net` that only dials: the backup agent and long commands.

**Direction.** When a node's address changes, close the links that were dialled to its former one.

## Test

`testing/known-bugs/disks/12_gateway_keeps_its_link_to_a_replaced_node.py` is expected to fail.
