# Groups for any query

## The problem

[Groups](groups.md) served only streams whose queries were all about one anchor, in at most five shards. One friend list, guild roster, chat or market list left a stream to the general engine for good, and with it the frames of its ordinary view.
Of the example games, Arena has one such query, and Wolfmarch has four.

We gave each player of a small `capacity.toml` four friends anywhere in the world. A frame then took 44,700 instructions where it had taken 9,900, and one thread could no longer carry its 4,000 players.

## The decision

**A group serves any select for as long as its binding stays as it is.** That is one rule for keys, for keys or owners that a column names, for other owners' rows, for limits, and for areas around a second anchor.

- The member has the bindings, its further anchors, and what it reads in each far zone (`group/others.rs`). The selects stay in the shape, which clients share.
- Changes are judged by the general engine's `Section` and `is_disturbed_by` (`group/bound.rs`), and entanglement by its `may_show`.
- The group refuses the frame if an anchor travels, comes or goes, if a column that a select reads changes, if a second centre steps, or if a limit's last row may move.
- The updates of followed rows are found by each history's index of keys, and are not in the window. A hidden one asks for no closing.
- A stream that is refused again before it has had a frame stays unparked for 1, 3 and up to 31 turns (`group/backoff.rs`). A list that always changes would otherwise pay for a window and a parking at every turn.

These streams are still not parked:

| Stream | Why |
|---|---|
| It has no centre, and has a plan of only fixed areas | The general engine gives a crowd the very same bytes, which an edge's link carries once. When we parked these, a test of `isolation.rs` counted 36 ns for each change, where it allows 10 |
| It has a nearest K around a point, or around a second anchor | Nearly any change near it moves its last row |
| It has an area in a room that is not around its centre | A window watches one room |
| It reads over 128 shards, or has over 32 selects | A member's turn cannot be interrupted |

## Whom a stream with friends shares with

Neighbours with different friends read different shards, and each frame ends where the slowest of its own zones is.

| Option | What decided |
|---|---|
| **A group for each set of shards,** so mostly of one | Chosen. Its frames are exactly those of the general engine, so the oracle can compare them. Members of one party in the same zones still share |
| One cut for all the neighbours' shards together | Not built. At 150 transactions a second in each zone, we estimate that the slowest of 40 zones is 28 ms behind, and that of seven 17 ms. One stopped zone would also stall strangers |
| One window of the near zones, and a cut for each member | Not built. The window is a fifth of a frame's instructions, and a quarter in a town, which is all that this could save. Each pass would need an end of its own, and each far zone a test for rows on their way into the view |

## Each step by itself

The tapes are of 4,000 players in 24 zones of `capacity.toml`'s kind, on one thread, recorded at `3770dccc`. The figures are thousands of instructions for a frame, by callgrind, over 1 s of a [replay](replay.md).

| Build | No friends | Four friends each |
|---|--:|--:|
| Before | 9.9 | 44.7 |
| Groups serve bound selects | 10.1 | 38.3 |
| No allocated window, a history that is read from its head, and the next member fetched ahead. It also has the new rule for [closings](needless-closings.md) | 9.9 | 35.6 |
| Other work: [rests](ordinary-play.md), and windows with [only their own owners](marching-in-groups.md) | 10.0 | 35.2 |
| A far zone is searched only for what leaves it or is owned, a rest looks at the centre's zone first, and the head is written by hand. It also has [second turns](the-watchers-turn.md) | 9.9 | 32.3 |

By the clock, on a busy machine, three replays by turns took 10.6, 11.3 and 11.3 µs a frame before, and 6.3, 6.8 and 7.6 after all steps. With 2,500 of 3,500 players in a town they took 11.1 to 13.2, and 6.6 to 8.1. Without friends both builds took between 1.8 and 2.7.

**The cost:** a crowd that watches a fixed area beside its view takes 6% more instructions, 13.8 thousand against 13.0, since each member now has its own record of far zones.

The live runs compare `3770dccc` with `8807861d`, so they include all the other work between those. They ran by turns on a machine of 32 cores, with the checker on, and none broke a promise.
**Its host withheld 25 to 71% of the processor time from the new build's runs, and 1 to 62% from the old one's.** So they say nothing about latency, and little about cost.

| Gateways' µs | Before | After |
|---|--:|--:|
| No friends, through edges, for a frame | 16.6, 13.0, 12.3 | 9.1, 9.3, 11.1 |
| Four friends each, for a frame | 28.1, 79.5, 27.3 | 47.3, 18.3, 18.9 |
| `friends.toml`, for a frame | 36.8, 66.9, 39.0 | 38.8, 26.5, 29.3 |
| 1,200 players in 600 zones with three friends each, without edges, for a frame | 90, 89, 89 | 73, 76, 72 |
| 4,000 idle players in 800 zones with four friends each, for a player-second | 124, 141, 166 | 90, 86, 90 |

**The aim of twice the cost without friends is about reached in the dense world, and missed in the others.**

## Wrong guesses

- **That a group of one would cost about 5,000 instructions more than a place in a large group.** It cost 28,000 more. The window was a third of that, and the rest was spread over the cut, the closing, the keeping of mirrors and the frame's head, each of which looks at every shard.
- **That the two runs of the oracle's lockstep parted because of the gateway's closings.** It was its searches. In the oracle a search makes its row arrive, so two gateways that serve their clients in another order can make different logs. With columns that name rows, the lockstep now compares the frames up to the first difference of the logs, which three seeds in 60 have. Other runs compare all, as before.
- **That a group's members which all began together must each be at the window's start.** A client can be listed twice, and [got its changes twice](bugs/x-member-listed-twice.md).

## How it is checked

- The oracle's `others.rs` gives each of 16 neighbours random queries of every kind beside its view, in sparse worlds, crowds and rooms. The definition, the checker and the lockstep judge them, and both judges find a planted bug that ignores a limit's last row. 60 further seeds of each passed at first, and 30 after the last step.
- The lockstep found a flaw of the general engine. A walk took the step of any row whose columns it read for news, and sent an empty frame, which told the client that a row had moved that it might not see. A step [now counts](bugs/x-empty-frame-for-a-hidden-step.md) only if it changes the binding or the shards.
- The gateway's `others.rs` counts frames, groups and closings. We saw two of its tests fail with the test for hidden steps and the backoff taken out. The third demands frames from groups for streams that were never parked before, and we did not run it on the old code. It still passed when groups did not keep far mirrors, since its world has no regions, so no test shows that they do.

## What stands in the way

- **Each shard costs a frame about 3,000 instructions,** in a dozen passes of which none has a tenth: the rest, the catching up, the cut, the window, the followed rows, the closing, the keeping of mirrors, the head and the tag. Only one pass over the shards that does all of these would halve that.
- **A thread mirrors every zone in which one of its clients has a friend,** and takes each of that zone's batches, even blank ones. In `friends.toml` each thread mirrored all 80 zones. That grows with the world, and no change to frames helps it.
- **In a thin world a visible change needs a closing from each other zone.** Before the new rule for closings, one tape had one closing and four mirrored transactions for each frame.
- A limit's new last row, and a followed row's crossing, still take a draft.
