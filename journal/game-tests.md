# A game's own tests

`zonedb test` must run a game against the real shard code, with several zones and virtual time.

| Option | Why not |
|---|---|
| A mock of `ctx` in JavaScript | It would drift from the engine, and each new feature would need a second implementation |
| The shards alone, with a small driver | Queries, hooks, roles and replies live partly in the node and the gateway, so each would need code in the driver |
| A `zonedb dev` for each test | Real time: a test of an hour's timer would take an hour |
| **A node, a gateway and the TypeScript client in one thread** | Chosen. The cores take the time as an input, so the driver only passes messages and skips to the next deadline |

The driver knows no feature of the game API. Ticks, reads over borders, replies, roles and events were written at the same time as it, and worked in it unchanged. Tests run in
the engine's own JavaScript runtime, so a developer needs no Node.

The world has one node and one replica of each zone. A test cannot cut zones off from each other, and it says nothing about speed.
