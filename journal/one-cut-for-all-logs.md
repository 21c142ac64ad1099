# One cut for all logs

The first run of 400,000 players with edges reported C7: messages "taken more often than they were sent". The senders' logs that we looked at ended just before those messages.
Each machine of bots had ended its logs when it was ready, at positions from its own look at the cluster, while the overloaded world was still committing. A receiver's log could thus go on for seconds longer than its sender's.

| Option | Verdict |
|---|---|
| Wait until the world is still | An overloaded world may never be, and those runs matter most |
| Let the checker excuse a message that is taken after its sender's log ends | Rejected. An idle sender's log ends early, so a doubled message would be excused too |
| Extend each log until it has all that the others depend on | It needs rounds between the machines, and believes the dependencies that the checker is meant to test |
| **End all logs at one stamp** | Built. It takes one number, and no rule of the checker changes |

A transaction's stamp is above that of whatever it takes from another shard. So logs that all reach a stamp, and are ended there, hold the sending of all that they take. If the engine broke that order, C7 would report it.

1. Every machine waits until all bots have stopped. Before, a machine could end its logs while another's bots were still seeing new changes in them.
2. Each brings its logs up to their writers' positions, and reports its highest stamp. The cut is the highest of those.
3. Each zone that is short of the cut is asked to close its time, as a gateway would. Without that, it might yet commit a transaction from before the cut.
4. Each log is ended at the cut.

`testing/bench/tests/runs/cuts.rs` takes the logs of a real run. Ending one sender's log early gives the false C7, and four common cuts in mid-play give none.
With a common cut, a message whose taking is erased from the logs is reported as never landed, and one whose sending is erased as C7.

Parts that are started by hand have no coordinator, so each still chooses its own cut.

## The figures that the collapse was read from

Mirrors a thread, moves a player, copies of each transaction and bytes between servers had been worked out from servers' last pages of metrics. The report now has them, and no server needed a new metric.
One trap was that nodes' own count of bytes sent includes the logs that they send to the bench, with their stories, once for each machine that records them. The report therefore counts bytes where they arrive.
Another showed in a rehearsal: the worst zone was the festival's, at 75 s, because its mobile players' own links stall for 80 s. Such groups are now left out of that figure.
