# A publish cuts only what it changes

## The problem

One new column reset all of a client's subscriptions, so an unchanged chat query lost the events of that moment, or of the whole time that its client had been away.

## The options

| Option | What decided |
|---|---|
| A frame lists the results that it drops, and their snapshots follow like those of new subscriptions | The application would see a result empty for a moment, so this is [only the fallback](#dropping-a-result) |
| Send a `Leave` for each old row and an `Enter` for each new one | Not built. It needs no change of the protocol, but a gateway to which a client resumes does not have the old query |
| A fresh section replaces the result, in the very next frame | Chosen |

The released JSON protocol promises that a section is fresh only if its subscription has no result. A client that relies on that would keep stale rows in silence, so a client must ask for partial resets in its `Hello`.

A snapshot needs a frame that reaches the heads, so that frame is not cut short, however far behind the client is. If it must be, or another frame must come first, the result is dropped.

A fingerprint that differs could mean that the game has changed a query, or that the client has swapped it. The token state therefore has four bytes of checksum for each subscription's name and arguments, and a swapped one is still a bad token.

## Dropping a result

At first the whole stream was reset if one frame could not do both, and it waited if the snapshot had to. Unchanged queries [lost their events](bugs/record-4-publish-loses-events-of-unchanged-queries.md) either way.

| Option | What decided |
|---|---|
| A new field and a feature bit | It changes every encoding, and helps no client that exists |
| Fail the subscription | Libraries never make a failed one again |
| An empty fresh section | The result would be false |
| List it in `ended` | Chosen. The libraries of release 0.3 already keep a wanted subscription after that, and take its next fresh section |

Edges and the JSON translator forgot such a subscription, so gateways drop results only once the cluster's version is 2.
A client cannot tell that frame from the answer to an `Unsubscribe` that crosses it, and the snapshot may follow. The libraries now ignore it. Those of release 0.3 reconnect for a snapshot of everything, as they did before.

## Judging a drop

At first both checkers let any redefined result be dropped, and owed its snapshot no earlier answer. An independent tester of waits (a model) noticed that.
The snapshot is now owed the answers from before the client subscribed or resumed (S5). A drop needs another subscription that was held up, and one of two causes:

| Cause | Evidence |
|---|---|
| A migration, or a stopped shard | The client has been stalled since its last frame |
| The missed changes do not fit | The logs have enough of them. The audit's game needs over 3 s and 256 transactions for that |

A gateway tells of the stall before it drops a result. So the order of the messages decides, and no slow machine can cause the finding.

## Not covered

Of the audit's programs only the fuzzer asks for partial resets. The others check that a client which does not ask still gets a whole reset.

## Review

Five runs of the fuzzer on real processes (seeds 71 to 75, with `publish=true`) had 191 results replaced alone in 10,329 frames, all as its model says. Their clients read slowly and resumed from old tokens, while nodes were paused, killed and cut off, also two at a time. No run went through an edge.

Reading the change found two faults, and both are fixed:

- A subscription that failed while it waited for its new snapshot got no frame, so in a quiet world its client kept the old rows.
- The checker allowed a partial reset to a client that had not asked for one.
