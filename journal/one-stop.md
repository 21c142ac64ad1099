# One stop for release 0.5

**The problem.** Release 0.4 could run beside 0.3. That took 24 tests of the cluster's version, each with an old branch. It also left new data
disguised so that old decoders would pass over it: five fields of a shard's checkpoint were trailing changes, a program had four trailers, and
a schema kept records in strings that began with `was:`. Five known issues had a clause for the time before `finalize`. Every new message of this
release would have needed an old twin too.

**The decision.** The upgrade to 0.5 takes one stop of all servers. Its only cluster version is 3. [Rolling upgrades](rolling-upgrades.md) and their rehearsal stay for the next release.

## How a stored cluster gets version 3

These options were reasoned about, and only the chosen one was built.

| Option | Against |
|---|---|
| Support versions 2 and 3, and roll | It keeps every gate that this release would add. A world that was never finalized would need 0.4 first |
| Start at version 2, and let the directory commit the step to 3 | Until that commit the servers would run at a version that they do not support, and a directory without a majority would leave them there |
| Rewrite every log and checkpoint at the first start | It needs room for a second copy, and its own recovery from a crash |
| **Raise any version below 3 where it is read** | Old encodings stay on the disk until the log is trimmed, so their decoders stay. Backups need those anyway |

A map, an edit of the map and a folder's identity all go through `ClusterVersion::converted`. Every replica reads the same bytes in the same way, so nothing has to be agreed.
The conversion itself is one atomic replacement of `identity.toml`, with format 6, before anything else is written. A crash leaves the old folder or the new one.

The folder's format had to rise as well as the cluster's version. A node writes that version only once it has opened its log, and the check that no earlier node is running is made only for a conversion.
That check knew only the refusal of releases 0.1 and 0.2. Releases 0.3 and 0.4 have today's handshake and refuse by their range of versions, so it now counts that too.

## The new encodings

Log records and checkpoints carry no format number, so each new encoding begins in a way that no earlier one can.

| Value | Begins with | Why no earlier one does |
|---|---|---|
| A shard's checkpoint | The marker of layout 2, and 3 | |
| The directory's checkpoint | Ten bytes of 255 | It began with a varint |
| A map | Three zeros | It had at most two before its version, which is never 0 |
| A game | 65,535 | It began with a count of at most 256 tables |
| A program | 0 | It began with the length of its entry's name |

The plan was to move every earlier decoder to `format/src/migrations`. That failed for games. `Game` belongs to `model`, so its `Deserialize` must be there, and `format` does not know a program's types.
The alternative was a wrapper at each of the five places that store or send a game, and a new format of backups. Those two decoders are beside their types instead.

A schema cannot be one plain struct either, since its encoding is also what released clients are sent. A game now stores its schema plainly, and the older encoding is only for clients.

A game's three flags and its missing lineage became one ordered `Edition`.

## Tokens

Keeping 0.4's tokens would have kept the addendum and the trailer of their state. The cipher has a new label, so an earlier seal does not open and its client gets `BadToken`.
A plan no longer keeps the bytes of its exact definition, since a token needs only the fingerprint of its meaning. The seal's checksum of a query is [keyed and wider](bugs/x-bad-token.md).

## What the deletion of the preloader cost

An export names its game by a checksum of the stored JavaScript, which includes the wrappers that a publish generates for CommonJS files. Those wrappers lost the preloader, so the same source now has another checksum.
On real processes, an export of 0.4 with a reused column name loaded into a new world of 0.4, and was refused by one of 0.5. The refusal names `--ignore-migrations`, and so does the changelog.
Only the deleted generator could compute the earlier checksum. Any later change to those wrappers has the same effect.

## What stayed

- **The retired subprotocols.** Their deletion was written and taken back. They let no old client run: they only tell it to upgrade, in a `Goodbye` that a browser can show. That is the audit's promise N28.
- **`BackupOrder::Survey` beside `SurveyWithEnds`.** It looked like an older twin, but the agent sends it at every round, and the ends are large.
- **[crew-4](bugs/crew-4-finalize-overlooks-a-standby.md).** It is a bug of `finalize`, so the next rolling upgrade has it.
- **The libraries of 0.3.** They cannot be refused, because [nothing tells them apart](bugs/wires-1-unsubscribe-crosses-a-drop.md) from those of 0.4.

## Tried with the real release 0.4

The binary was a release build of `b3fac761`, on three nodes with a gateway, an edge and an agent.

| What meets what | Result |
|---|---|
| A new command, gateway, edge, agent or empty node, and the old cluster | It exits with 1, and says to stop every server. The old cluster goes on |
| A new node on an old folder, while the others run | It exits, and no file has changed. The old node then starts on that folder |
| An old gateway, edge and agent that were left running, and the new nodes | Each exits with 1, and says to upgrade it |
| An old command, gateway, edge or node that is started later | The same. The node's folder is unchanged |
| An old node alone on a converted folder | It refuses format 6, and changes nothing |
| An old `export` of the continued backup | It refuses the first new segment. The new one exports it |
| A token of the old gateway | The client is welcomed and reset. All 37 of its committed calls were there |
