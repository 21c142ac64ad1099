# Closings that nobody needs

## The problem

Every frame [ends at one time](exact-cuts.md), so a stream asks its quiet zones to close their time, and each closing is a Raft entry. An independent tester of overload (a model) counted them.
Players who follow three friends made nine transactions a call ([brink-4](bugs/brink-4-party-frames-cost-empty-commits.md)), and ten walkers cost an idle world 2,700 a second ([brink-7](bugs/brink-7-closings-spread-over-an-idle-world.md)).

Only [groups](sparse-worlds.md) asked whether a change could be seen. And every stream passed every transaction after a second, even another stream's closing, and then told its client so.

## The rule

`Closing::to_pass` has it for groups and single streams alike. A transaction is *real* unless it is part of a lull. A stream asks for a closing only:

- for a change that its client may see, or for the answer to its call,
- for any other real transaction that has waited for a second,
- or once it is 256 changes or 512 closings behind.

A stream that has only closings to pass is at rest, and its client gets no frame. One that is held back from all real transactions makes no draft either.
A single stream judges the changes beyond its cut by its bindings at the frontier. That is enough, since the first change that alters a binding is itself seen. A wrong "no" would cost a second, and never a wrong frame.

## What made it harder than it looks

| Question | What we found |
|---|---|
| Can an unseen change wait until it nears the retention? | No. A client that leaves may come back a whole retention later, and then needs the log from its token on. Logs have only two seconds of slack, so the second stays |
| Is a transaction without changes a closing? | Not through a feed filter, and a followed row's zone nearly always has one. Nor is a rejected call, which no shard [remembers](bugs/laps-5-restarts-expire-a-quiet-token.md) across a restart. The tester's rough patch would have expired such tokens. So the node says which batches are part of a stored lull, in a field of the batch that gateways were sent empty. Release 0.5 ignores that, and its nodes' closings count as real |
| What if the mirror forgets the stream's position? | Trimming keeps up to 1,024 closings beyond the retention, which is 32 kB. A stream passes them once it is half as far behind, so one closing in 512 can cause another. A mirror that is made anew asks for its past from the start of the lull |
| Could streams pass closings slowly, say after 30 s? | That is simpler. By reasoning, a wave would then cross an idle world of 40 zones for twenty minutes after the last call |

A raised dependency was a reason to close as well, so every message and crossing made all of a zone's streams ask. Now only a stream that waits for a release or a snapshot does.

## Results

These are the two bugs' workloads, once each, on eight cores of a busy machine, with the checker on.

| | Before | The rule |
|---|--:|--:|
| Ten walkers among 4,000 idle players: transactions a second | 2,326 | 148 |
| Frames a second there | 10,617 | 130 |
| Three friends each: transactions a call | 13.8 | 11.2 |
| View p50 and p99 there, ms | 70, 123 | 45, 82 |

On a starved machine the friends made 9.0 and 6.9 transactions a call, and we first took that for the result. But the count follows the gateway's tick. With groups that serve followed rows it was 12.7.
Each zone there has eight streams, which together see about 45 changes a second elsewhere. So nearly every closing is needed, and only the pace merges them.

Groups at first took every change within their window for seen. They now also leave out hidden updates, tables that no member reads, and strangers' owned rows (`group/sight.rs`).
That takes a test from 18 closings to none. It changed nothing in parts of `bazaar.toml` and `outback.toml`, whose visible moves need the same closings.

## What would meet the bound for friends

[brink-4](bugs/brink-4-party-frames-cost-empty-commits.md) asks for five transactions a call. [The patch](needless-closings.patch) has switches for the first two options, and applies to `05fc4e49`.

| Option | Transactions a call | View p50, p99 | Why not |
|---|--:|--:|---|
| The rule alone | 11.2 | 45, 82 | |
| Close up to the latest stamp of any mirror | 10.7 | 42, 77 | That is within the noise of one run. A stream's own zones, with their closings, are nearly that late already |
| The same, and at most once in 60 ms for a zone | 5.6 | 68, 109 | It costs every such view 25 ms, and saved nodes only a tenth of their time |
| A writer promises times without a commit, up to 200 ms beyond its last transaction | About 2, by arithmetic | Not built | A successor must wait that bound out, or jump the clock and break R7. A crashed writer is now replaced within 30 ms, so either weakens a promise |
| The same, but each promise is first echoed by a follower that has voted for nobody since | About 2 | Not built | A successor's clock would then be beyond every promise, so only a voter that has restarted needs the logged bound. It takes a count of votes in the header of nodes' packets, a flag in votes, and a model of its own. We would try this next |

## Tests

The oracle's `closings` lets the world rest after every few steps. No section may come later than 400 ms, every token must have passed all real transactions within the slack, and a stranger's closing must cost nothing. A planted bug shows that each of the three is found, and 1,000 seeds have passed.
The gateway's `a_change_near_a_parked_view_closes_no_zone_unless_one_of_its_queries_shows_it` failed without `group/sight.rs`.

The oracle, the simulator and the audit used to wait until a client's frontier had reached the end of each log. They now let it stay within the log's last lull.
In return, the checker and the audit no longer excuse a reset by the age of a closing that the client lacked.

## Costs

- A history takes eight more bytes for each transaction, and a batch of closings about 16 more on a feed.
- A client whose zones have had only closings for five minutes is now [queued like a newcomer](bugs/logins-1-quiet-token-is-queued.md), as one in a silent zone already was.
