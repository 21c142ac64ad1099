# A seal once a second

Since [exact cuts](exact-cuts.md), every frame has the MAC, and no client may make a claim. The checks of claims remain for tokens of release 0.3, and for worlds that are put back to a copy.

## The problem

Every frame carried a seal: 69 of its 198 bytes in `world.toml`, and about a fifth of its cost. Its cipher was our own construction, from AES in counter mode and a 64-bit SipHash.

## The options

| Option | Bytes in an ordinary frame | What decided |
|---|--:|---|
| Replay in silence from the seal to the client's frontier | 0 | Not built. It needs the history between the two. A client that leaves a zone which then falls quiet has missed nothing, and would be reset once that second had expired, against S4. A frame also ends at one timestamp, and a client's frontier need not |
| Seal only what changes seldom, and read the rest from the mirrors at the client's frontier | 0 | Chosen. It needs no history before that frontier |
| The same, with a MAC of the frontier in every frame | 8 | No client can lie, but it costs 1.1 kbit/s of a budget of 14. Chosen for the streams that need it |

## The design

The token state has the frontier of the sealed frame, a horizon, the queries' fingerprints, the whereabouts of followed rows, what columns name, the cutoffs of limits, and which shards are entangled.
A frame has a whole seal if any of that but the positions has changed, if the signing secret has, or if a mirror has passed the horizon, which is a second of logical time beyond the last seal. So the engine needs no clock.

A resuming gateway believes a frontier that has the seal's shards, is nowhere before the seal or beyond its horizon, meets its own dependencies, has each followed row where the seal says, and has every zone that a view overlaps.
It then reads the views' centres there, and searches for the last row of each nearest K. That search is what a resume costs more than before.

**Who may not make claims.** A former member could keep its column's shard just before the expulsion, and move the guild's shard a second on. The rows that then left its result would tell it what had been written since (R7).
A feed that lags gives an honest client just such a frontier, so no rule on frontiers alone can refuse it. A stale cutoff could likewise show a row beyond a limit. These streams therefore get the MAC.
A stream can subscribe to such a query after a claim, so that snapshot treats the stream's positions like floors, which take every shard along.

The cipher is AES-128-GCM-SIV, from the crate `aes-gcm-siv`. It tolerates repeated nonces, so the nonce is the caller's key and gateways share no counter.

## What was found

- A stream that leaves a stopped zone does so before its token is verified. It went by the sealed centre, which may since have moved into reach of that zone. It now reads the centres first.
- The same frame echoed a forged position, in 1 of 150 simulator seeds. A claim of 2^30 positions or more is now refused at once. A smaller false one can still be echoed there, to the client that made it.
- The oracle has a run in which the client alters a position at every resume. In 800 seeds the gateway refused 3,758 such frontiers and accepted 170. Most of its queries have a limit or a column.

## Review

The query fuzzer was run with two edges, a signing secret that rotated, and eight clients each in TypeScript and C#. These went offline, restored older saves, and (in TypeScript) swapped in the seal of another frame.
Samples of their results were held against the fuzzer's model. None differed, and no honest token was refused in a run without a publish.

Reading the code found a leak. The horizon goes by the mirrors' heads, so the seal of a frame that was catching up allowed every position from that frame to the present, which may be the whole retention.
A client could keep its player's zone where it stood long ago, claim the present in the next zone, and learn which rows were near that place now. A seal now has the frontier tag whenever the stream has an unread change that is over a second old.

The simulator's and the audit's forgers now move an untagged position by 2^30 or more, which is refused before any mirror is read. Nearer claims are tested only by the oracle and by `seals.rs`.

In one of these runs, at 8df43c4b, a gateway panicked in `Limit::rank`, because a walk was given a change of a table that it does not read. A window that had outlived its mirror would do that, and d0022c3d has since tied windows to their mirrors.
That cause is inferred from the code. The same mix (`fuzz.py 53 25 gateways=3 publish=false 'kinds=["row"]' bulk=5000 storm=400 pad=0 'faults=["two","gateway","pause"]'`, with the additions above) passed three more runs without that commit and nine with it.

## When a whole seal is sent

A whole seal comes about once a second, in a connection's first frame, and in any frame that changes the subscriptions or the frontier's shards.
