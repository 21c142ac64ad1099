# Edges in the simulator

```
cargo run --release -p zonedb-sim -- --seeds 2000 --focus moves   # clients are moved between gateways all the time
cargo run --release -p zonedb-sim -- --seeds 200 --focus moves --plant edge-forgets-floors
```

**The problem.** An edge resumes a session on another gateway for its client, so it has every duty of a client, and each mistake in them breaks a promise.
The simulator connected clients straight to gateway cores, so none of that code ran under faults.

## What runs

Every simulated client now goes through an `Edge` core. Each gateway thread has its own edge and its `EdgeLinks`, as in the real driver, with redirects on in half of the seeds.
Half of the seeds also have one or two edge processes, which clients then use. Half of the clients race their connection attempts, and a machine without power refuses no connection.
Six seeds in ten draw small windows, chunks and credits.

**The faults of edges are drawn beside the others, not among them** (`edge_faults.rs`). If edges had joined the list of victims, each node would have been struck less often.
That had already happened to pauses. When gateways got threads, half of the pauses of a process with several threads began to strike one thread only. No check was loosened,
but a third fewer pauses stopped a whole gateway. Every such pause stops the whole process again, and a pause of one thread is an additional fault. A seed now has about 26 faults, and had 19.

**Promise L4 is judged by the faults that were caused, and never by what the edge believes** (`continuity.rs`). An edge that has been healthy for a second may not close a connection while a gateway is usable,
and may not be silent for 600 ms. The check that `onDisconnect` needs ten seconds of absence now counts the edge's heartbeats as presence, which makes it stricter.

## Planted bugs

Each has a test in `testing/sim/tests/seeds.rs`. The counts are of `--focus moves`.

| The edge | Caught as | Seeds |
|---|---|---|
| passes on the refusal of a call that it sent twice | C1 | 6 of 24 |
| forgets the floors in a move | S1 | 5 of 150 |
| forgets the positions of answers in a move | S5 | 6 of 150 |
| passes on the frames of a gateway that it has left | S1, S3, R2 | 4 of the first 12 |
| keeps the connection number in a move (since removed, as leases no longer go by that number) | C10 | 4 of 24 |
| drops a client that one gateway has turned away | L4 | 1 of the first 9 |
| sends no heartbeats | L4 | 24 of 24 |

## What went wrong on the way

- **General faults found neither forgotten floors nor forgotten answers in 24 seeds.** Both need a move to a gateway that is behind the client. One fault now delays every node's link to one gateway, and then breaks the edge's links to the others.
- **Removing the check of a frame's route alone was found by 0 of 150 seeds.** A failover also starts a new channel, whose epoch fences the old frames off. The planted bug removes both.
- **The first small windows could not carry the load.** A window of one answer, with a round trip of 20 ms, carried 47 answers a second for clients that made 250 calls a second. Small windows now grow with the latency.
- **The first definition of a usable gateway was wrong three times.** It counted one that had been cut off in that very turn, one that lacked a game which only a stopped gateway had had,
  and one that a node did not know in a game with hooks. The last is a real limit of L4, and [the promise](../docs/guarantees.md#progress) states it.

## The run

Seeds 1 to 17,000 ran on 6 to 8 threads of a heavily shared host, at about 13 seeds a second. The aim of 20,000 was not reached. The first 5,000 ran while the code was still being fixed.
The other 12,000 ran at commit e42a719, where 5 failed, for the reasons below. Seed 17083, beyond them, also [broke C8](bugs/x-seed-17083.md). They reached every rare path of `crates/edge`, and 752 of the first 11,000 moved a client to the gateway of its region.
The seeds found three bugs that are now fixed, two in the edge and one in the gateway: see [earlier-bugs.md](earlier-bugs.md).

## Still open

The seeds repeat at commit e42a719, and are not in `failed-seeds.txt`, because they still fail.

- **C8, in seeds 2757, 4965, 7561, 9565 and 9575.** In a game with hooks, a shard loses its majority before its nodes have answered a new gateway. That gateway [holds back the `Welcome`](seeing-players-off.md#a-gateway-that-a-node-does-not-know)
  of the shard's players, and so neither answers nor refuses the calls that came with their `Hello`. The protocol allows no answer before the `Welcome`, so either the protocol or C8 must change.
- **C10, in seed 11137.** The gateways were cut off before the directory had put them on the map, and the writer's node restarted and forgot their reports. It treated an open lease as that of a gateway
  which had long been silent, and ran `onDisconnect` after an absence of 7.5 s instead of 10 s.
- **L4, in seed 13642.** One shard's feed to the only gateway was held up for 15 s. After 10 s the gateway gave back a client that had seen more of that shard, and the edge closed the connection.
  Either the edge should keep such a client, or L4 should not count that gateway as usable.

The simulator has no guests, so an edge's holding of a new guest's calls is not simulated. Nor are an edge's limits on memory. The order of a gateway thread's turn is written twice, in the driver and in `sim/src/gateways.rs`.
