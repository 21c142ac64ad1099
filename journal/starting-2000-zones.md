# 2,000 zones on five nodes

They must start within 30 s, and idle at under a tenth of a core a node. That is 1,200 replicas on each node.

`cargo test -p zonedb --test cluster many_zones -- --nocapture` prints these. It is the test build, less optimised than a release, run three times
at raised priority on a 32-core machine that was busy with other work.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| From no processes to every group whole, the game published and a gateway ready | 1.2 s | 1.1 s | 1.2 s |
| From SIGKILL of all five nodes to every group whole again | 0.38 s | 0.30 s | 0.58 s |
| A node's processor over five idle seconds, least and most | 2.4 to 3.2% | 2.0 to 2.8% | 2.0 to 2.8% |

The zones were empty but for one player, so this is the cost of the groups and not of reading their data back.
