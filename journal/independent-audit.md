# An independent audit

**The problem.** The checker was written with the code and shares its blind spots. [audit/](../audit/README.md) was written
from the brief, `docs/` and the game's source alone, in Python, on the JSON protocol.

## Choices

- **Record first, judge afterwards.** A kept record can be checked again, and spoiled on purpose to test the check.
- **The logs are evidence, not truth.** They come from the system under test. So each transaction is run again by a second
  copy of the game's rules, `needs` is worked out afresh, answers are held against the logs, and the logs against pictures
  taken after the last fault.
- **A small world, checked whole.** 32 zones and about 900 transactions a second let Python check every row of every frame.
  It had nine at first, and so never met a redirect. The price is that it says nothing of what happens only at scale.
- **Twins instead of crowds.** An older token is as good as the newest, so one player can reconnect many times at once.
- **Waits are timed on sentinels,** one in each zone, in a process of their own. The players are no use for that: they misbehave on purpose, and
  their storms make their process late. The bounds are the documents', and are seconds. The short run judges none of them.
- **A fault that is to test a bound outlasts it.** Faults used to last 4 s at most, so a failover that waited for its node would nearly have passed.
- **The crowd is owed five times the bound on memory,** 2,500 MiB, which the check counts from the log. Its gateway grew by 26 to 52 MiB.

## What it found

| | |
|---|---|
| In the system | A JSON client that sent calls or subscriptions behind its `hello` could get their refusals before `welcome`. On a gateway that had just restarted, good subscriptions failed for good. It showed in each of the first three runs. Fixed in `f33dc40` |
| In the documents | Nothing said what a line of `zonedb log` holds, what `--testing` takes, or whether a filter matches a table without its column. All three are there now |
| In the documents, later | C8's "within two seconds" had two readings, and one is false. A gateway holds each call for 1.5 s, so the first refusal comes 1.6 to 2.3 s after a shard's loss. Nor did they say that a call which never ran can be answered *unknown*. Both are said now |

`guarantees.md` was enough: the exact changes of every frame, for areas, keys and owners, agreed with a first reading of it.

## The last runs

At `fc8f815`, in a release build on one busy machine of 32 cores, `audit/run --seed 6` and `--seed 7` found every promise held and
caught all 22 planted faults. Together they had 42 faults, 189,535 transactions, 275,109 frames, 4.6 million changes, 20,630 crossings of
players and 4,540 resumes. `audit/run --short` passed on two cores in 59 s.

## What went wrong

- **Twins first stayed for three seconds.** In a storm the one Python process then fell a second behind, and a full run made
  250,000 to 420,000 frames. They now leave after 20 frames: about as many resumes (1,991 against 2,135 and 2,190), in 95,000 frames.
- **Corrupting a JSON token never reached its seal.** All of over 900 got a `goodbye` for being corrupt. Hence the forger, which
  takes a binary token apart.
- **The first check of C8 timed calls, not attempts,** and failed on two whose JWTs expired while they waited. Its replacement times every attempt.
  At first it excused any `goodbye`, so hanging up would have passed for a refusal. Now only an expired JWT or a hand-over does.
- **Waits cannot be judged on a starved machine.** Two full runs failed at a load of 60 to 75 on 16 cores, at low priority. In one (`--seed 3`, `a88ce3f`) a refusal took
  2.01 s and three reconnections 3 to 7 s, while the sentinels' own loop took up to 0.9 s a turn. In the other (`--seed 2`, a little earlier) a gateway
  refused eight calls as `Overloaded` as the crowd arrived. That trial, with the same seed and build on quiet cores, had no refusal and no wait
  over 60 ms. No bound was changed.

## Not shown

See [the audit's README](../audit/README.md#the-promises).
