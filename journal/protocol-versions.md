# The versions of the client protocol

Servers now speak only `zonedb.v3.binary` and `zonedb.v2.json`. [The last section](#version-3) says why. The others say how version 2 was added to version 1, which still explains the schema's encoding.

## The problem

Structs, events, ordered queries and requests all put new things on the wire. Clients that were written from release 0.1's documents had to keep working with games that use none of them,
and to get a clear error otherwise. Data folders of that release had to keep opening.

One fact made this hard: the same `postcard` bytes of a `Schema` are stored in the directory's log and sent to clients, and `postcard` has no optional fields.
Any new field in `Table` or `QueryDef` would have broken both at once.

## Options

| | For | Against |
|---|---|---|
| Two encoders, chosen for each connection | Version 2 could fix old mistakes | A gateway encodes a change once for all its watchers, and an edge forwards ops without reading them. Both would have to stop |
| A version number in `Hello` | It also works without WebSocket | It changes the bytes of `Hello`, so an old server could only say "malformed" |
| **Version 2 only adds, and the subprotocol names it** | Nothing is encoded twice. The version decides one thing: which games a client may join | Old mistakes stay, such as the one-byte table id |

We chose the last without building the others. `Schema::version_2_feature` is the one list of what needs version 2, and its text goes into the error. The check is in the edge's core, at the
two points where a client is told of a game, so it also covers a gateway that takes clients directly. No frame or call does any work for it.

## Extensions

The schema's last field was an `Option`, whose tag is 0 or 1. Tag 2 now says that a list of extensions follows, each with its length. An extension that only servers read, such as a tick,
is left out when the schema goes to a client. So ticks, roles and reads over borders do not cost a game its old clients.

## 1,024 tables

A table's id was one raw byte, and `postcard` writes a wider integer as a varint, which differs from 128 up. An escape byte would have misread a stored game of exactly 256 tables.
A larger schema is therefore written as an empty old one, followed by the real one with varints. The ids lie deep inside derived types, so a thread-local flag tells them which form to take.
The alternative was a second copy of every schema type, to be kept in step by hand.

A row id had three spare bits at its top. The table's two high bits went there, so all old ids keep their bytes. The price is that a row of table 256 or above always takes 9 bytes for its id,
where a small key takes 3 or 4. A key that comes from a hashed subject or a guest takes 9 anyway.

A feed's filter has 64 bits for tables, and all tables from 63 up shared the last one. A gateway that wanted one of them would have mirrored up to 961. They now share by their id modulo 64, so it mirrors at most 16.

## Cost to old games

A loop that reads 1,000 updates into a row and packs 1,000 rows, repeated 1,000 times, ran 849.29 million instructions both before (`413a138`) and after (`4265b71`) the wider ids, structs and events.
Its best times were the same too: 11 ns for an update and 22 ns for a row, on a shared host.

## Not covered

- Calls that a client of version 1 sends right behind its `Hello` may run before it is dismissed. It must report them as unknown, as after any close.
- A node can take up a new game before a gateway does. For that moment, a client of version 1 can be sent an answer that only version 2 has. It then reconnects, and gets the clear error.
- Deleting a row looks at every table to find those that it may own. That is linear in the number of tables, and was not measured at 1,024.

## Version 3

**The problem.** Arguments are packed by id, and ids belong to one history. The libraries of releases 0.1 and 0.2 never packed them again, so servers tried to work out from outside when such a client had
stopped using old ids: first by its `Ping`, then by a mark in the game's version, then by closing on a first `Ping`. Each repair left a case ([clients-1](bugs/clients-1-arguments-in-another-history.md)), and the last has a proof that no server can close it.
Those libraries and the repaired one offered the same subprotocol, so a server could not tell them apart either.

| Option | For | Against |
|---|---|---|
| Keep the mark and the rule for pings | Every old library keeps working | It can run a call with swapped arguments |
| Refuse for the connection's life, and admit old libraries | No upgrade | An old library names the new history on its next connection, and still sends the old ids |
| Send arguments by name in binary too | No rule at all | Every call grows by its parameters' names, and it is a new version anyway |
| **A new subprotocol, whose clients promise to pack again** | One rule, with no state beyond a flag | Every binary client needs a new library, also that of 23e19fe7, which did pack again |

`zonedb.v3.binary` has the bytes of version 2. What is new is the promise: a client that names a history in `Hello.known` uses that history's ids. JSON goes by name, so `zonedb.v2.json` is unchanged.
`zonedb.v1.json` went too, because it was the only other reason for the list of features that a game needs.

**Telling old clients.** Refusing the handshake would be less code. But a browser does not show a script why a handshake failed, and all the old libraries would dial again for ever. So a server completes the handshake under the old name,
and answers the first message with a `Goodbye` of `Protocol`, on which every library stops and shows the text. It waits for that message because the Rust library drops whatever comes before its `Hello` has gone.
`a_client_of_a_retired_subprotocol_is_told_to_upgrade` holds that `Goodbye` to the old bytes, so a later change of the encoding cannot break it unnoticed.

**JSON clients of another history.** The edge packs their arguments itself, for its gateway's history, and used to lift the gateway's refusal with a `Ping` of its own. It now tells that gateway that the client knows no history, and
ends the token's subscriptions that have arguments in the same record. A flag in that record would have worked too, but the gateway would then have had a second rule.

## Games that release 0.1 compiled

Such a game was spared the sandbox's later checks, by a flag that went through five files. Refusing every such game would have stopped worlds whose game breaks no rule, and most break none. So it now runs by today's rules.
Each of those only turns a result into an error, at the load or in a run, and the error of a load says to publish again.

That release stored no list of its handlers' parameters, so the next publish has to run the old game to learn how pending timers are packed. It does so without sealing the game, or a game that keeps state would have had its timers' arguments
swapped by the very publish that corrects it. For the same reason that run leaves it `Function`. A refusal alone would have left such a world with no game that loads and none that may be published.
If the old game cannot be run even so, `zonedb publish` refuses each handler that has parameters, until `--break-handlers` names it.

## Review

The review ran real processes, on a machine that was loaded to several times its cores.

| Tried | Found |
|---|---|
| Five nodes of each of 1f32755, 501c02f and 23e19fe7, with twelve players who cross borders, set timers and send messages. All were killed or stopped under load, and upgraded | No commit lost, and each timer and message took effect once. 501c02f had itself ticked two rows twice, and the upgrade added none |
| Verifying, exporting, continuing and restoring those worlds' backups, and restoring their folders | The same. The backup of 501c02f needs `--timeline`, as the changelog says |
| An upgrade with a node that is dead, wiped or being drained, with one replica, and with adopted folders at new addresses | All whole. A dead node needs `zonedb stop-waiting`, which the changelog's steps now say |
| `zonedb dev` on each release's folder: after a week, a suspension, a move, a copy, and a clock that was set back | A copy that was made while it ran could wait for good, since one node's folder showed the other two to be rolled back. Its folders now forget what they have heard of each other. Five such copies in a row, made under load, then opened whole |
| Another world's JSON token, while the edge's gateways were frozen in turn | In all eight runs only the subscription with arguments failed, and every call committed |
| A 0.1 game that calls `Function` as it loads, corrected by a publish that reorders a handler's parameters | With the change above, its pending timers kept their arguments |
| Tabs and C# clients that first start together | They made several guests. [The entry on guests](guests-are-kept.md) has the fix |
| 200 seeds, of which a quarter now begin with a map that lacks `ticks_from` | None failed, and 41 reached the directory's choice of that time |
