# An independent audit

**The problem.** The checker was written with the code and shares its blind spots. [audit/](../audit/README.md) was written
from the brief, `docs/` and the game's source alone, in Python, on the JSON protocol.

## Choices

- **Record first, judge afterwards.** A kept record can be checked again, and spoiled on purpose to test the check.
- **The logs are evidence, not truth.** They come from the system under test. So each transaction is run again by a second
  copy of the game's rules, `needs` is worked out afresh, answers are held against the logs, and the logs against pictures
  taken after the last fault.
- **A small world, checked whole.** Nine zones and about 750 transactions a second let Python check every row of every frame.
  The price is that it says nothing of what happens only at scale.
- **Twins instead of crowds.** An older token is as good as the newest, so one player can reconnect many times at once.

## What it found

| | |
|---|---|
| In the system | A JSON client that sent calls or subscriptions behind its `hello` could get their refusals before `welcome`. On a gateway that had just restarted, good subscriptions failed for good. It showed in each of the first three runs. Fixed in `f33dc40` |
| In the documents | Nothing said what a line of `zonedb log` holds, what `--testing` takes, or whether a filter matches a table without its column. All three are there now |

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

## Not shown

No gateway redirected one of the audit's players in this small world, so steering is untested here. The rest is in the audit's README.
