# A busy gateway is not a dead one

## The problem

In a run of 400,000 players on shared hosts, edges moved 97,573 clients as `given_up`. One gateway died, with 25,000. The edges' and gateways' series, at 5 s steps, place most of the rest.

| About | Clients | What was given up |
|---|--:|---|
| 54 s | 23,521 | All of gateway 21, by all 32 edges. Its round trips averaged 15 ms before and 27 ms in those seconds, so its host or its link probably paused. It had its clients back 5 s later |
| 78 s | 17,568 | Most of gateway 8, whose host stole much of its time. Its round trips averaged 112 ms |
| 128 s | 11,005 | Most of gateway 11, with round trips of 95 ms |

An edge gave a silent process 300 ms, or 800 ms for 10 s after a false alarm. Round trips on these hosts had a p99.9 of 393 ms.

A false alarm costs more than a death. The clients move twice, and the standbys all over the cluster mirror their zones in between.
Half of all threads had rounds of 0.5 to 3 s just after the one at 78 s, before the storm of reconnections that was first blamed for them.

## The options

| Option | Verdict |
|---|---|
| A longer fixed wait | Every real death would cost that much, and the bound on a view at a gateway's loss is 800 ms |
| Ask whether the kernel still acknowledges | Not built. It says nothing of a paused host or link, and a frozen process would look alive |
| Ask other edges, or the directory | Not built. All 32 edges agreed at 54 s, and were wrong together |
| Go by each gateway's own round trips | It would have spared gateways 8 and 11, but not 21 |
| **Go by the longest pause from which any gateway has lately come back** | Chosen. Hosts of one kind pause alike, and 22 gateways give 22 times the warnings of one |

A pause of 250 ms makes the wait 450 ms, and one of 400 ms makes it the longest, 800 ms. What is learned shrinks by 50 ms every 5 s, and is gone within 90 s.
A silence of over 1.2 s teaches nothing, so one outage does not slow the next failover.

At first the longest wait was 1.2 s in a game without hooks, and the second run of 400,000 players had that. A review (by a model) took it back to 800 ms, which the released manual promises for a dead gateway.
What the shorter wait costs in false alarms on such hosts was not measured by itself.

The first long pause in a steady cluster is still taken for a death. Nothing can tell the two apart in time.

Nor can a further sign of life bring the wait back to 300 ms. The hub already answers probes whatever its threads do, and only the silences of a whole process lengthen the wait. Those are pauses of its host or link, which would stop any other sign too.
The wait is 300 ms among steady hosts, and a process that dies on a living host closes its links and is left at once.

`given_up` also counted threads that hung and gateways that were avoided. Those are now `hung` and `avoided`. The many small moves of that run, a few hundred clients at a few edges, may have been either.
