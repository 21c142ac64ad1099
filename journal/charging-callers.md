# Charging a zone's callers for its watchers' lateness

## The problem

A gateway refused calls only by the lateness of the caller's own frames. A caller that watches nothing, or whose gateway is prompt, was never refused, and those who had to watch it were ([brink-2](bugs/brink-2-hidden-updates-cost-watchers.md)).
In `workloads/flood.toml`, twenty such clients got 38% of 1,500 players' calls refused, and lost under 1% of their own.

## The decision

Gateway threads tell the writer of each busy zone how many of their clients watch it, and how late those are. The writer keeps one limit on the rate of each caller (`crates/node/src/brake.rs`).

| Question | Chosen | Not chosen |
|---|---|---|
| Where to limit | At the writer, which alone sees every caller | By reasoning: a gateway could judge its own callers by their zone's watchers, with no new message. But a client without a subscription is on any gateway, and so is a call over HTTP |
| Which zone is blamed | For each client, the busiest that it reads | By reasoning: with the client's own zone, a flood across the border escapes. With all that it reads, a crowd gets the farmers next door refused |
| What lateness is | The median wait for the thread, without waits for sockets and edges, and without the queues of heavy identities and arrivals | By reasoning: with waits for edges, one slow edge of two makes every gateway report half of its watchers late |
| Who reports | Prompt threads too, twice a second, but only of zones with about 250 changes a second | By reasoning: if only late ones did, one slow gateway would look like all |
| What a call weighs | Against the limit for heavy callers, one, or its bytes in the log over 256. Against that for everybody, one | A count alone misses a call that changes a thousand rows |
| Guests | They count only where no signed-in player watches | Anyone can make any number of them late |

The limit is the lower of two.

- **For heavy callers** it begins once the watchers are 200 ms late, falls until they are prompt, and then rises by a quarter in each 100 ms. It stays above 60 calls a second, and falls only while those above it make a quarter of the zone's calls.
  They must also be few: at most half as many as the watchers if most of those are late, and a quarter of the callers if only an eighth of the watchers are.
- **For everybody** it follows from the lateness as a late gateway's own rule does, with no state but an average over 0.4 s. It takes most of the watchers, on at least two processes.

A zone always takes 1,000 calls a second, and fewer than 32 watchers limit nobody.

### The gateways' own refusals stay

The plan was to delete them. They are still needed in two cases. The message takes cluster version 4, so nothing else bounds an overload before the finalizing.
And one process that is late alone must not limit the zone for everybody, so only its own refusals bound the calls that it has to take and answer. They are also cheaper, since the call goes to no node.

## What failed

**At first, one late process limited nobody while a quarter of the watchers were prompt elsewhere.** That is the safest reading of "one slow gateway must not throttle a zone". But no two gateways are equally loaded.
In `flood.toml` the writer held the flood just where one gateway had rounds of 0.1 s, and the other had rounds of up to 3.7 s. The players' p99 was 4.5 s, and 20% of their calls failed. So a part of the watchers may now limit a small part of the callers.

**At first, bytes counted against the limit for everybody too.** A step over a border writes the player's belongings, so its next call was refused by the zone that it had left. A run of a fifth of `three_armies.toml` had 370 refusals by writers with rounds of under a second, which led to this by reading. The metric does not tell those from a busy node's own refusals, and a later run without the mistake had 1,473, with later gateways and busier nodes. In one run of a build that told them apart, there were none of either kind.
A call that would only be sent on is no longer refused either.

**A flood of plain steps did no harm to measure.** 40,000 a second among nearest-K views left a p99 of 68 ms with or without the limit. The workload's clients teleport within the fair, so that each call enters and leaves views.

## Measurements

In the gateway's rig, three strangers take 24,000 steps a second among 200 players. These figures are from 3 to 11 s after they begin.

| | The players' longest delay | Their calls refused | Resets | Steps taken a second |
|---|--:|--:|--:|--:|
| Without the limit | 6.6 s | 69% | 68 | 23,961 |
| With it | 0.16 s | 0 | 0 | 6,990 |

In the first 3 s the longest delay is 1.0 s, against 1.7. A writer waits 0.6 s after a zone's first report, so that every thread has been heard.

On real processes, each run had eight cores of a busy machine, where gateways waited for a core a fifth to a third of the time. The checker was on, and no run broke a promise.

| `flood.toml` | The players' p99 from 3 s on, ms | Their calls that failed | Resets | The flood's commits a second |
|---|--:|--:|--:|--:|
| Before, in two runs | 8,495, 8,536 | 38%, 39% | 764, 940 | 39,800, 37,500 |
| With the limit, in five | 211, 152, 221, 173, 361 | At most 0.002% | 0 | 16,800 to 22,100 |

`flash_crowd.toml` offers three times the calls that its gateways take, all from the crowd's own watchers. Its bystanders were within their bounds in the surge before too, and the limit makes only 1 to 3% of the refusals, so it shows no gain here. Ten seconds after the surge, the bystanders' p99 was 97 to 131 ms with it and 121 before, against a bound of 100.

| In the surge | The bystanders' p99, ms | Their logins' p99, ms | Their calls that failed | The crowd's p99, s | Its resets | Its commits a second |
|---|--:|--:|--:|--:|--:|--:|
| Before, in one run | 108 | 97 | 0 | 4.2 | 12 | 13,000 |
| With the limit, in three runs | 136, 120, 145 | 158, 131, 159 | 0 | 2.3, 3.7, 4.2 | 0, 12, 242 | 15,000, 12,900, 11,400 |

At half that rate the limit never acted, since the two gateways were late at different times. The crowd then had 44 resets with it, and 78 without.

## What it costs

A thread that mirrors a busy zone reads the record of each client twice a second, and ten times while any is not prompt. A writer looks each caller up twice, but only while its watchers are not prompt. Neither was measured by itself.

A slow gateway that has over an eighth of a zone's watchers can now get the heaviest callers refused, such as a service that makes over a quarter of the zone's calls.

## What is left

- Changes that no call in the zone makes are not limited: those of ticks, timers, and messages from other zones.
- Where an ordinary crowd is too much for one of its gateways and not for the others, only that gateway's clients are refused, and they can be reset. A writer cannot tell that gateway from a slow one.
- A flood by most of a zone's callers is limited only once most of its watchers are late.
