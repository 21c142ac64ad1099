# One key for each subject

**The problem.** A subject that is no number was hashed to 50 bits, and that was its key. Among n accounts, two collide with a chance of about n² / 2^51: one world in 2,000 with a million accounts,
and one in 23 with ten million. The second account then played the first one's character. Guests' random keys had the same odds. A search by distinguished points found the colliding pair in
`crates/zonedb/tests/cluster/identities.rs` within five minutes of Python, on four cores.

Existing players must keep their keys, so the first hash has to stay, and something must remember which subject it belongs to.

## Where the claim is kept

None but the last was built. The figures are reasoned.

| Option | Why not |
|---|---|
| Longer keys | A key is a JavaScript number, with 53 bits, and every player's key would change |
| In the directory | It is never on a call's path, and one group would hold every account |
| With the row's papers, so that it moves along | A key has a row in any number of tables, or in none, and a game without hooks has no table that is the player's |
| Check it in each call, at the row's shard | Queries never reach a shard, and neither does `q.caller` |
| Three shards and a majority | New subjects could sign in while one has stopped. But a backup's cut could hold a player's rows and not the majority of its claim |
| **At the key's home, written once** | Kept |

A key's rows are created only at its home, and after the claim. So any consistent cut that has such a row has its claim too, with no new rule in the backup. The claim never moves, since homes do not.

The fingerprint is the last 128 bits of the subject's SHA-256, and the two keys come from the first 128. The second account gets the second key, by the same claim. A subject is refused only if both are taken,
which among ten million accounts happens in about one world in 2.5 billion. Both answers are final, so two gateways cannot give one subject two keys.

A new guest claims its random key under a random fingerprint, and is sent to draw again if that is taken or has a row. The test for a row protects guests from before there were claims. A subject is not tested so,
because the row is almost surely its own.

## When the home has stopped

A player in a healthy zone could sign in while its key's home was stopped ([keys-and-homes.md](keys-and-homes.md#when-the-home-has-stopped)), and a move between gateways needed no shard. A claim at the home alone would undo both.
But a claim never changes, so any record of it is proof:

- A gateway's thread remembers the last 65,536. A backend's calls over HTTP therefore pay once.
- The record of an admission that an edge carries now has the fingerprint under its tag. That needed no change to edges.
- The two zones after the home keep copies, which a gateway writes after each answer of the home and reads once the home is 100 ms late.

A copy is not ordered with its claim, so a restored world could hold the copy alone, while another subject then claims the key. A copy therefore holds the fingerprint mixed with the history's id, and is written again at the next sign-in.

Asking the home's surviving replicas would need no copies, but there may be none.

## What it costs

A sign-in at a gateway that does not know the subject takes one round trip more, and the first takes a commit. Each account has three entries of 24 bytes, on each of three replicas, and a guest has one. They are never deleted.
Numbers without an issuer pay nothing.

A waiting client is not yet a connection, so that nothing in the gateway (rates, kicks, leases, the closing of a session's earlier connection) ever sees a key that may be another's.

## Issuers

A subject is unique only within its issuer, and two issuers' users `1001` were one player (apps-3). Existing players had to keep their keys. Only the last option was built.

| Option | Why not |
|---|---|
| Hash the issuer into the key, for all issuers but the first | The second issuer's players would lose their characters at the upgrade, and the order of flags would decide who is who |
| Give the second account another key | A provider that moves to a new domain would silently give every player a new character |
| Record issuers only while a gateway takes several | A world that adds a second issuer would have no record of the first one's players |
| **A second claim at the key's home, and refuse another account** | Kept |

The claim is an ordinary entry, under the key with bit 62 set, so nodes and backups of release 0.3 keep it. It has the same copies, and an edge's record of an admission stands in for it too.
A number used to need no zone to sign in. To keep that, a gateway with one issuer at first let an account in after 0.5 s without an answer, unless a copy named another. That let strangers in (keys-2), so every account now waits for its claim or a copy. Tokens of the operator's own keys have no issuer unless one is asked for, since tools and backends use those to act as any player. That was [sockets-8](whose-key.md), and now holds only for a secret without a provider.

## Exports

A file of claims alone would be left behind by whoever loads one table or pipes some lines, so each row's line carries the claims to its key. That is not enough: if the first of two colliding subjects has no row, the second would get its first key in the new world and miss its rows.
All claims are therefore in one more file, which a load reads from beside its own. It does not end in `.jsonl`, so that those files stay tables. Lines from a pipe come without it.
A load at first made all of that file, which locked live players out (keys-1). It now takes the accounts of only the keys that its rows name, and asks whether to keep them. The other options were not built:

| Option | Why not |
|---|---|
| Keep them if the world is empty | A world is also empty when it gets a staging world's scenery before its launch |
| Let a loaded claim yield if the gateway does not take its issuer | Another gateway may take it (keys-2) |
| A command that removes any claim | Gateways, edges and the copies rely on a claim for good, so two accounts would share the key |

A load's claim is instead marked as reserved, by an entry with bit 61 set, and the first claim by its owner removes the mark in a commit. Until then no gateway has learnt of it, so it can be released.

The record of the signing secret is not exported. It would stop the gateways of a staging world that loads a few live rows.

## What is left

Release 0.2 stored only the key, so nobody can tell which of two colliding subjects came first there. The first to sign in gets the key, unless the operator has listed the subjects.

## Review

A tester ran the colliding pair and 3,000 other subjects through an upgrade from 23e19fe7, four kills of a node with a gateway, frozen nodes, calls over HTTP and `restore --from-folders`.
In 4,700 sign-ins no key changed or was shared, and none of 14 players at an edge lost its connection.
Waves of 12,000 new guests, 200 at a time, ran at 1,550 a second against 1,760 before, and new subjects at 1,100 against 1,260. That was a debug build against a release build, on a busy machine, with clients in Python.

The simulator's `--subjects` now makes every second player collide with another, and the checker holds every welcome to A5. Two faults were found and fixed:

- **Calls that waited for a claim were not refused within two seconds (C8).** An edge held the first gateway's refusals back while it tried a second, which waited 1.5 s for the same zone. It now tries the second only briefly, as for `onAdmit`.
  The simulator's check of L4 has the same exception for both: a client that has not been welcomed may be sent away while no gateway can reach the shard that it needs.
- **The record of the signing secret could stay behind.** A gateway that started with the previous step's secrets put it back, and the others read it only when their first secret changed.
  After the rotation no gateway would start without `--abandon-guests`. They now read it at every change of the list.

The simulator's check of L4 is looser than the guarantee here. With `--subjects` it excuses any client that has not been welcomed while its key's home or row is out of reach.
So it does not check that a returning subject gets in through one of the two zones after its home.

## Which zones a sign-in needs

A5 rests on a claim that a key's home commits before the first sign-in under that key, and that backups keep. A world does not know who had a key before its claim, as for rows that were loaded without claims or that a release without claims made.
There the first subject to sign in gets the key. If two subjects already shared one, the other starts anew under its second key.

The first sign-in of a guest, or of a subject that is no number, touches its key's home too (A5). Later ones of that subject need the home or one of the two zones after it, which keep copies of the claim, and take about 0.1 s more without the home. A zone that was stopped at the last sign-in may lack its copy, and a restored world has none until the next. A move between gateways needs none of them.
