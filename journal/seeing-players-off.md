# Seeing players off

`onDisconnect` runs when a row's last lease has ended. The independent audit found more bugs here than anywhere else, and [earlier-bugs.md](earlier-bugs.md) lists them.
Most have one shape: the news that a player is back is late, and the news that it had left is not.

Most of the remedies below have since been replaced by [one rule](#one-rule-in-place-of-the-exceptions), and by [a chain of holds](#a-chain-of-holds), which closed the gaps that the sections before it list as left.

| When a writer may not have heard | Outcome |
|---|---|
| After an election or a stall, spare every lease for 11 s | Kept |
| After a pause, go by how late the shard's own look at its leases is | Not built. The wall clock jumps, and a pause can be a second longer than it seems |
| **After a pause, go by the node's ticks:** over 500 ms apart | Kept. With every node paused for 7 s, leases ended 11 s afterwards, against 2 s before |
| After turning an arrival away, spare the whole zone | Built in `561a905`, and wrong: whoever can get turned away every ten seconds keeps everybody online |
| **Spare only that row** | Kept. It is bounded by the rows that have leases |

**A wrong guess.** One trial saw off 12 connected players of 12 after a pause, and the pause was blamed. Its client kept a session and did not count its connections, so the
end of the first closed the lease of the second, with no fault at all. Numbering such connections by the gateway's clock would fail with skew (reasoned), so each has a lease of its own.

The simulator now [checks the hooks](simulator.md). 10 of its first 30,000 seeds failed, and none once a look that is due in the far future counted as due now: a clock had been set back.
We had first blamed only the time kept in a closed lease. Mending that alone left the failures as they were.

News that is held up in another zone, or on its way, can still lose the race. The hooks then still alternate.

## The first call

The tutorial's test failed once: `zonedb call fly` was rejected because its firefly did not exist. It looked like a flaky test, and was a bug in every game
that makes its player in `onConnect`. The arrival and the call are separate requests. If the arrival is pausing, for a link that is being opened or a writer
that has moved, the call goes past it. No check had looked, because no document promised an order that everybody would assume.

| Option | Outcome |
|---|---|
| The gateway holds calls until the arrival is answered | Not built. Every resume would wait for one more commit. And a row with all its leases taken refuses arrivals, though it is online |
| The shard runs no call to an offline player | Not built. A lease can end under a connection, and its calls would stop |
| Until the arrival is answered, calls to that row are marked, and the shard declines them while the row is offline | Built in `50c8a80`. Review found that an arrival which fails once joins a queue shared by all shards. So a stopped shard could get newcomers' calls refused in another (L3, reasoned) |
| **Those calls carry the arrival. An offline row takes that in place of the call, and declines the call as early** | Kept. It depends on no other request, a resume waits for nothing, and the router already retries what is early |

On fresh clusters of `zonedb dev`, 15 of 360 new players' first calls were rejected before, and none of 360 after. The simulator's new check failed 59 of 1,000 seeds before.

Reviewing that turned up three more, all in [earlier-bugs.md](earlier-bugs.md). In one, a gateway's absence from the map was taken for its death, though there was no directory to put it there.
A node now believes that only while the directory takes its reports and can commit, and has for three seconds.
The first version (`c512560`) missed a directory that answers with its disks stalled, and never believed one that answers later than 300 ms. The price is that a dead gateway's players stay online for as long as the directory is down.
The simulator's games always have the same hooks, so publishing others is tested only in the cores.

## A full row

A row has room for 16 open leases. The audit's players have many short-lived twins, and after two restarts of a gateway and a power cut, one had all 16 held by the dead
(reasoned from its connections and the timing: leases are not in the printed log). Its arrivals were turned away for 14 s, and then all 16 ended at once. `onDisconnect` ran, and `onConnect` 40 ms later.
We had spared a row whose arrival the *node* turned away, and forgotten that the shard turns some away too.

Sparing alone would keep the dead leases, and the gateway asking, for as long as the player stayed. So an arrival also takes the place of a lease that would have ended.
The first version (`c988045`) took that of any gateway not on the map, which could be a new one with the player's only lasting connection.

## One rule in place of the exceptions

**The problem.** Three gaps were left, and each now has a test that fails on `1f32755`.

1. A player whom timers moved over a border every 2.5 s stayed online for 63 s after its gateway died. The time at which the gateway was first missed was in the
   writer's memory, and was forgotten when the row left.
2. A row with 16 leases that moved just after declining a seventeenth went offline, because the record of the decline did not move with it.
3. If the news of a player's return was delayed anywhere but at the zone's own writer, `onDisconnect` ran while the player was connected.

Every earlier fix had the writer *guess* that it might have missed something: after an election, a stall, a pause, a full queue or a full row. The gateway does not
have to guess. It knows which of its connections no shard has confirmed.

| Option | Outcome |
|---|---|
| Move the writer's guesses along with the row | Not built. It closes gaps 1 and 2, keeps five exceptions, and leaves gap 3 |
| Leases that gateways renew every few seconds | Not built. It costs a transaction for each player and period, and a renewal can be delayed like any other news |
| Welcome a client only once its lease has committed | Not built. A stopped zone would keep its players from connecting at all (L3) |
| One lease for each gateway instead of each session | Not built. It removes the limit of 16, but a half-open connection on the old gateway would keep a player online for 70 s |
| Gateways report unconfirmed connections through the directory | Not built. It takes fewer messages, but no `onDisconnect` could run while the directory is stopped |
| **Gateways report unconfirmed connections to every node** | Kept |

**The rule.** A lease lapses when its gateway closes it or seems dead, and the time of that is stored in the lease. A row goes offline only when every gateway has made
a report after that time, and no report lists the player. A report quotes the last time that the node told the gateway, so a report that waited in the socket of a paused
node proves nothing, and no two machines' clocks are compared unless the row has moved meanwhile. A writer looks at a row's leases as soon as the row arrives.

That deleted the eleven seconds of grace after an election, a stall and a pause, the record of declined rows, the record of missing gateways, and the taking of a dead
lease's place. After a failover `onDisconnect` is now on time. The stored format gained one enum variant, and old leases read as before.

**What it costs.** In a game with hooks, each gateway sends each node two small messages a second, and each is answered. With 200 gateways that is 400 a second at a node
(reasoned, not measured at that size). A report has up to ten bytes for each unconfirmed connection, so a stopped zone with 10,000 returning players adds up to
200 KB a second at each node. A gateway that a node cannot hear delays `onDisconnect` in all that node's zones, since it may have any player. For a dead gateway that lasts ten seconds, or until
the directory is back. We chose a late hook over a wrong one.

**What is left.** A lease that lapsed by a clock far behind, and then moved to another
node, is judged by the latest reports without waiting for newer ones.

**Edges.** The rule does not depend on how a client came to a gateway. An edge that moves a client may give the new connection a higher number, which replaces the
old lease, or the number 0, which gives it a lease of its own. In both cases the new gateway reports the player until the shard has confirmed it.

**A wrong guess.** The first test of gap 1 passed on the old code. A zone with no other leases did not look at its leases while the row was away, and so did not forget
the missing gateway. The test needs other players online in both zones.

## A gateway that a node does not know

**The problem.** A node waits only for the gateways that are on its map or have reported to it. A gateway that started while the directory was stopped, and could not reach
the node, was neither. It welcomed a returning player all the same, and the node ran `onDisconnect` for a connected player.

No message can close this gap, because the two cannot hear each other. Either the node waits without a reason, or the gateway does not take the player.

| Option | Outcome |
|---|---|
| A node ends no lease while it doubts its map | Not built. No `onDisconnect` would run while the directory is stopped. It also misses a gateway that alone cannot reach the directory |
| A gateway that is not on the map refuses everybody | Not built. A stopped directory would then hold up calls and streams (L3) |
| A gateway is safe once it is on the map | Not built. A node that is cut off from the directory has an older map |
| **Until it is on the map and every node with a zone has answered it, a gateway holds back each `Welcome` until the shard confirms the connection** | Kept |

A confirmed connection has an open lease, so it needs no report. If the confirmation takes over 1.5 s, the gateway refuses the calls that have waited with it (C8), and hands the client back with `Unavailable`.

**What it costs.** A connection to such a gateway waits for one commit. That is the case in a gateway's first seconds, and for as long as a node that was away when the gateway
started still has replicas. Meanwhile a player whose own zone is stopped cannot connect through that gateway, not even to watch other zones.

**What was left** until [the chain of holds](#a-chain-of-holds). A gateway that the directory has declared dead is not waited for, although it may still have clients if it can hear one node that is cut off with it.

## Three seeds in 100,000

With edges in the simulator, three of 100,000 seeds failed the checks of `onDisconnect`. Each had a different cause.

**A restart shortened the wait (seed 11137).** A node takes a gateway that is not on the map for dead after ten seconds without a report. The reports are in memory, so a node
that had restarted skipped those ten seconds. A node now counts the silence from its own start. Giving every orphaned lease ten more seconds would also have worked, but then the players of every dead
gateway would stay online for about 25 s instead of 15 s.

**An overloaded edge held a client that had no gateway (seed 61978).** An edge counts silence in checks, so that a pause makes it blame nobody. This edge was so slow that the 30 checks after which it sends
its clients away took over 11 s, and it sent heartbeats all that time. An edge that has found every gateway silent now closes its clients once 1.5 s have passed, by its clock, since any gateway's last packet. After 2 s it sends no heartbeats. The first fix only stopped the heartbeats, at 1.5 s, and healthy edges then fell silent before they closed their clients, in 40 seeds of 100,000.
The limit is as long as the 30 checks, so a healthy edge behaves as before.

**The check was wrong (seed 71836).** A gateway was paused for 6 s while a client's last messages waited in a half-open connection. It closed the connection a minute after it read them, and the player went
offline 12 s later, as documented. The check had counted its 75 s from the moment at which the connection was severed, which a server cannot know. It now counts from the reading of the last message, if that is later.

**What was left** until [the chain of holds](#a-chain-of-holds).

- An overloaded edge cannot tell how long a packet has waited for it, and a packet from any gateway keeps its heartbeats going. In seed 61978 the last heartbeat still came 2.9 s after the gateway had dropped the client.
  Had that player stayed away, `onDisconnect` could have run about 8 s after that heartbeat (reasoned). To close the gap, the client's own gateway would have to quote the edge's clock, as it quotes a node's.
- A node that has been up for ten seconds, and has neither had a report from a gateway nor seen it on the map, orphans that gateway's leases at once and ends them 3 s later. This needs a gateway that cannot reach the directory,
  and either dies before its first report or cannot reach the node to which the row or its zone then moves (reasoned).


## A chain of holds

**The problem.** Three cases were left in which `onDisconnect` could run for a player who was connected, or had not been away for ten seconds: an overloaded edge, a node that had never heard of a gateway,
and a gateway that the directory had declared dead while it still heard one node. All three have one cause. A server went on serving a player until it *learnt* that it should stop, and that news can be late without limit.

**The rule** is that of any lease. A server may serve a player only for a fixed time after it *sent* a message that the next server has confirmed, and the next server waits for that time before it begins to count.
Each time is measured on one steady clock. A confirmation that waits in a queue, or for a paused process, is therefore worth less when it is read, and never more.

| Who serves | Confirmed by | For | Who waits |
|---|---|--:|---|
| An edge | The gateway that has welcomed the client, by acknowledging a packet | 2 s | The gateway begins its ten seconds when the edge closes the route or the channel ends, and adds 2 s unless the client has left |
| A gateway, for all players | Every node with a zone, by answering a report | 3 s | A node waits for a gateway until 15 s after its last report |
| The same | The directory's writer, for as long as some node answers | 10 s | The directory keeps a silent gateway for 10 s, or for 17 s if a node is silent too. Nodes wait 5 s more |
| A gateway, for one player | The player's shard, by committing a transaction | 3 s | The lease records since when no writer has heard its gateway, and lasts 15 s from then |

The last row is used only while the two before it fail, so a healthy cluster pays nothing new. A node that has restarted also ends no lease until the directory has confirmed its map, since its saved map may lack a gateway that it once answered.

| Option | Outcome |
|---|---|
| A node that has seen a gateway die ends its leases at once, and other nodes wait | Not built. The row may have come a moment ago from a node that hears that gateway |
| A gateway keeps its players only while it hears a majority of the nodes | Not built. Two dead nodes of three would disconnect everybody, and the directory can be in a minority of the nodes |
| No gateway counts as dead while any node is silent | Not built. After the loss of a whole machine, its players would stay online until an operator came |
| A hold of 3 s from the directory too | Built first. When two machines of three were out for 8 s, every player whose zone had stopped was disconnected. 7 of 1,500 seeds broke C8, because the edge had to report the calls under way as unknown |
| A hold of 20 s, and then of 12 s | After a machine was lost, players who had left were still online 25 s later: in 2 of about 1,500 seeds with the first, and 1 of 100,000 with the second |
| **A hold of 10 s from the directory, and a longer wait only while a node is silent** | Kept. A gateway that must give a player up first refuses the calls that cannot have run |

**What it costs.** A gateway that hears one node cannot tell a partition from an outage of the others, so something must give. After 10 s without the directory, it disconnects the players whose own zone it cannot reach.
A dead gateway's players go offline after about 18 s instead of 15 s, and after about 25 s if a node has failed with it. Every other `onDisconnect` can wait for that gateway too.
A gateway that is silent for 1.5 s costs each of its players two small transactions. An edge that is paused for 2 s closes its clients, if the game has hooks.

**A wrong guess.** Two seconds seemed ample for an edge to move a player. One seed in 1,500 left a player at a gateway that was holding its welcome back, while another gateway had become usable (L4). The edge now tries another gateway 400 ms before the hold ends.
At first it tried only gateways that every node knows, which failed one seed in 100,000.
In another seed that move came just before the gateway's refusals of the calls that had waited (C8). If a player has calls under way, the edge now gives the gateway 1.6 s to answer, provided that 200 ms of the hold then remain.
A player that is moved off a gateway which does not answer in that time can still have calls whose outcome is unknown.

**The checks were wrong in six seeds of 100,000.** The check of absences did not count the time before a player's first `Welcome` as time away (three seeds), and took refusals on a connection that was never welcomed for service (one).
The check of L4 took a player's shard for reachable while the row was on its way to a shard that had stopped (two).

**What it assumes.** The servers' steady clocks run at about the same rate, and count the time for which a process is paused.

## Nothing old counts, and nothing that a client chooses

**The problem.** The chain of holds bounded how long a server may *serve* on old news. Three things could still be believed at any age: an arrival, a report and a reading of the wall clock.
And a lease was replaced by a connection with a higher number, which the client chooses. No wait was shortened to mend these.

| Rule | Bugs |
|---|---|
| An arrival expires, by its node's steady clock, before its gateway can close the lease | [hooks-1](bugs/hooks-1-late-arrival.md) |
| A report proves a player's absence for only 2 s | [hooks-2](bugs/hooks-2-old-reports.md) |
| A gateway is warned before a player is seen off, and holds back that player's welcome meanwhile | [hooks-231](bugs/hooks-231-owed-hook-runs-after-the-return.md) |
| A span that is stored with a row is counted by its writers' steady clocks | [hooks-3](bugs/hooks-3-clock-jump-ends-a-lease.md) |
| A lease belongs to one session at one gateway, which counts its connections | [access-10](bugs/access-10-offline-while-playing.md), [edges-4](bugs/edges-4-kick-misses-an-uncounted-session.md), [access-19](bugs/access-19-seventeenth-connection.md) |
| Reports, closings and kicks go round a broken link, through another node | [hooks-11](bugs/hooks-11-broken-link-keeps-players-online.md), [hooks-7](bugs/hooks-7-kick-never-arrives.md) |

The simulator had missed these because its faults rarely last as long as a lease. `--focus leases` lines them up.

**What is left.** [hooks-14](bugs/hooks-14-stopped-directory-and-zone.md), and a gateway that crashes while the directory is stopped ([hooks-15](bugs/hooks-15-stopped-gateway-is-awaited.md)). In both, a server cannot tell a stop from a partition.

## When servers close a connection

The ten seconds count from the last moment at which any server can have served the player. So a server closes a connection, with the code `Unavailable`, before the cluster could count the player as away:

- An edge does so when no gateway has confirmed the connection for two seconds.
- A gateway does so when it has been unable to reach the directory for ten seconds, some node does not answer it, and the player's own zone has not confirmed the connection for three seconds.
- In a game with `onAdmit`, it does so too when it has not heard the player's own zone for ten seconds, since that zone may have kicked the player.

A node cannot wait for a gateway that it does not know, such as one that has started while the directory is stopped or that node is away. Until a gateway is on the map and
every node with a zone has answered it, it therefore welcomes a player only once the player's zone has recorded the connection. It then has the zone confirm
the connection once a second. If the first confirmation takes over 1.5 seconds, or a later one about two, it ends the connection with the code `Unavailable`, and the client tries another gateway. A game without hooks is not affected.

A player who connects just as its zone is about to run `onDisconnect` waits for that zone, but for at most 1.5 s.

When other players' rows make an `onDisconnect` exceed its limits, the hook is tried again. A zone's writer repeats at most one such `onDisconnect` a second, but first tries are not spaced out, and after a failover the new writer tries each afresh.
