# The journal

One file for each key decision: the problem, what was tried, the numbers, and what we guessed wrong. An entry describes the code of its time, so its paths and constants may have changed.
Many figures here were taken on a machine that was busy with other work, and say so. The ones to quote are in [docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md).
The independent testers and reviewers that these entries mention were language models. A design that lost may have a patch beside its entry.

In each row, begin with the first entry. Where entries differ, the current design overrules those in the last column, which says what of each is superseded. The rest of such an entry still holds.

## Shards

| Part | The current design | Superseded |
|---|---|---|
| Transactions | [Transactions](shard-transactions.md), [the layers](shard-layers.md), [chores that take turns](rotation-of-chores.md), [what waits](waiting-in-slices.md), [large transactions](large-transactions.md), [large zones](large-zones.md), [freezing a shard](freezing-a-shard.md), [old values](old-values.md) | |
| Moves, keys and rooms | [Moves](moves.md), [keys and homes](keys-and-homes.md), [restless rows](stays.md), [owners of several tables](several-owners.md), [rooms](rooms.md), [seeing over borders](seeing-over-borders.md) | |
| Calls and messages | [Call records](call-records.md), [requests with replies](requests-and-replies.md), [committed work](committed-work.md), [rechecks](rechecks.md), [who pays](who-pays.md), [errors for callers](errors-for-callers.md), [seeing players off](seeing-players-off.md) | |
| The game | [The game's runtime](game-runtime.md), [imports](imports.md), [ignoring nothing](ignoring-nothing.md), [ticks](ticks.md), [sharing the thread](sharing-the-thread.md), [shared tables](shared-tables.md) | [Stopping scripts](stopping-scripts.md) (its sharing of the thread) |
| Publishes | [Migrations](migrations.md), [the identity of functions](identity-of-functions.md), [a world's phases](phases-of-a-world.md), [parameters across publishes](signatures.md), [queries' placeholders](query-placeholders.md) | |

## Nodes

| Part | The current design | Superseded |
|---|---|---|
| When a replica may start | [Healing without an operator](healing.md), [no disk vouches for itself](no-disk-vouches.md), [two processes with one id](fencing.md), [what no system can prevent](beyond-any-system.md) | [Every start is suspect](restart-rule.md) (the first rule), [trust belongs to a disk](disk-identity.md) (the second, whose versions of disks remain), [witnessed stops](witnessed-stops.md) (deleted) |
| Raft and members | [One crate for Raft](consensus-crate.md), [two fixes that raft-rs lacks](raft-fixes.md), [changing members](changing-members.md), [the model of members](membership-model.md), [what counts as a machine](machines.md) | |
| Failover | [Failover](failover.md), [grey failures and quick failover](grey-failures.md) | [Liveness](liveness.md) (its timeouts) |
| Clocks | [A node goes by its own clock](time.md), [echoes from a quorum](echoes-from-a-quorum.md), [starting the logical clock](roll-call.md) | |
| Rounds and their cost | [One wait for a call](one-wait-a-call.md), [shorter waits in a node](shorter-waits-in-a-node.md), [the acknowledgement in a large cluster](acknowledgements.md), [cheaper calls](cheaper-calls.md), [what is left to save in a node](cheaper-nodes.md), [a hot zone's writer](hot-writer.md), [sharing a node](node-fairness.md), [starting 2,000 zones](starting-2000-zones.md) | [Batching](node-batching.md) (its lengths of rounds) |
| Feeds and links | [Who serves feeds](feeds-from-followers.md), [too many pictures](backfills.md), [links](links.md) | |
| Storage and formats | [One log and one sync](log-and-sync.md), [the log in memory](log-in-memory.md), [lost and foreign files](stored-files.md), [one crate for the formats](formats.md), [one stop for release 0.5](one-stop.md), [rolling upgrades](rolling-upgrades.md) | |

## The directory

| Part | The current design | Superseded |
|---|---|---|
| Replicas and writers | [Placement](placement.md), [weighing nodes](weighing-nodes.md), [a thousand processes](many-processes.md) | |
| Regions and standbys | [Placing clients by demand](demand.md), [who moves load](who-moves-load.md), [needless moves](needless-moves.md), [warm standbys](warm-standbys.md), [recovery without a storm](recovery.md), [timers that discard work](timers-that-discard-work.md) | [Regions](regions.md) (when they are cut, and by what) |

## Gateways

| Part | The current design | Superseded |
|---|---|---|
| What a frame holds | [The definition of a frame](frame-definition.md), [exact cuts](exact-cuts.md), [partial resets](partial-resets.md), [limits and aiming columns](limits-and-columns.md), [views that depend on the viewer](views-of-the-viewer.md), [rooms in views](rooms-in-views.md), [broken views](broken-views.md) | [One way to make a frame](frames.md) (its pivots and ends), [rare seals](rare-seals.md) (its claims) |
| Making frames | [Groups](groups.md), [groups for any query](groups-for-any-query.md), [what the country costs](country-cost.md), [what a nearest K costs](nearest-cost.md), [steady frames](steady-frames.md), [making frames cheap](frame-cost.md), [late streams](late-streams.md), [catching up](catching-up.md) | [Finding changes](finding-changes.md) (the first engine), [waiting for memory](gateway-cache.md) (its profile) |
| Ticks and waits | [The watcher's turn](the-watchers-turn.md), [waits that follow the room](quiet-worlds.md), [sparse worlds](sparse-worlds.md), [ordinary play](ordinary-play.md), [needless closings](needless-closings.md), [idle channels](idle-channels.md), [batches of calls](batches-of-calls.md), [one beat for a hub and its threads](one-beat.md) | |
| Overload | [Charging a zone's callers](charging-callers.md), [overloaded threads](overloaded-threads.md), [marching in groups](marching-in-groups.md), [marching armies](marching-armies.md), [dense crowds](dense-crowds.md), [late gateways](late-gateways.md), [one scheduler](gateway-scheduler.md), [the queue of logins](queue-of-logins.md), [room for logins](room-for-logins.md) | [The sweep and overload](overload.md) (the first controllers), [sharing a gateway among players](gateway-isolation.md) (its shares and refusals), [floods through an edge](floods.md) (its rations), [ending overload](ending-overload.md) (its shedding, in a world with regions) |
| Memory and threads | [Budgets for mirrors](gateway-budgets.md), [far zones](far-zones.md), [a client's budgets](client-budgets.md), [several threads](gateway-threads.md) | |

## Edges

| Part | The current design | Superseded |
|---|---|---|
| Connections and failover | [One connection for a player](edges.md), [a busy gateway is not a dead one](busy-is-not-dead.md), [long frames](long-frames.md), [subscriptions behind a full edge](full-edges.md), [slow edges](slow-edges.md), [the pace of full edges](edges-pace.md) | |
| Storms | [Long backlogs](long-backlogs.md) | [Cheap arrivals](cheap-arrivals.md) (its catching up in the sweep), [Storms and rebalancing](edge-storms.md) (its pauses) |
| Sockets and their cost | [Sockets](client-sockets.md), [from accept to WebSocket](listener.md), [the cost of TLS](tls-cost.md), [the cost of a call, a second time](call-path-again.md), [the cost of a call](call-path.md) | |

## Clients

| Part | The current design | Superseded |
|---|---|---|
| The protocol | [The wire format](wire-format.md), [short forms](short-forms.md), [versions](protocol-versions.md), [structs and enums](structs-and-enums.md), [events](events.md) | |
| The libraries | [Two clients alike](typescript-client.md), [a client for Unity](csharp-client.md), [React and the packages](react-and-packages.md), [leaving a dead or stopping server](client-failover.md), [real links](real-links.md), [what the clients got wrong](client-defects.md) | |

## Access

| Part | The current design | Superseded |
|---|---|---|
| Sign-in | [Whose a key is](whose-key.md), [one key for each subject](subject-keys.md), [guests and roles beside a provider](defaults-of-sign-in.md), [real providers](real-providers.md), [several providers, proxies and phones](reach.md) | |
| Guests | [A guest's homes](homes-of-a-guest.md), [keeping guests](guests-are-kept.md), [the record of signing secrets](signing-record.md) | [A world's proof to a guest](proving-a-world.md) (its default) |
| Bans, backends and secrets | [Kicks and bans](kicks-and-bans.md), [calls over HTTP](http-calls.md), [rotating secrets](rotating-secrets.md) | |

## Backups and tools

| Part | The current design | Superseded |
|---|---|---|
| Backup | [Backup and restore](backup.md), [who deletes](pruning.md), [gaps](gaps.md), [partial moments](partial-moments.md), [keeping logs for the backup](keeping-logs-for-the-backup.md), [calls in doubt](calls-in-doubt.md), [the store's library](object-store.md) | [Timelines](timelines.md) (who expires them) |
| Restore and files | [Salvage](salvage.md), [keys of two worlds](keys-of-two-worlds.md), [moving a world](moving-a-world.md), [resuming a load](resuming-loads.md), [spreadsheets](spreadsheets.md), [commands that destroy](commands-that-destroy.md) | |
| Looking at a world | [SQL](sql.md), [reading the log](log-from-a-backup.md), [a warehouse through publishes](a-warehouse-through-publishes.md), [the console](console.md), [functions' counts](top.md) | |

## Checking

| Part | The current design | Superseded |
|---|---|---|
| Checkers | [The checker](checker.md), [judging frames](frame-oracle.md), [the independent audit](independent-audit.md), [publishes against a model](publishes-against-a-model.md), [documents that disagreed](disagreeing-documents.md) | |
| Simulation and tests | [The simulator](simulator.md), [edges in the simulator](simulating-edges.md), [what the judges excuse](excuses.md), [test switches](test-switches.md), [overlapping the tests](test-loop.md), [a game's own tests](game-tests.md), [fuzzing, old data and old programs](proof.md) | |
| Measuring | [How latency is measured](measuring-latency.md), [tracing views](tracing-views.md), [replaying a gateway](replay.md), [coordinating machines](separate-machines.md), [one cut for all logs](one-cut-for-all-logs.md), [optimized builds](optimized-builds.md), [a machine's first run](cold-memory.md) | |

## Runs

Later runs supersede earlier ones. [reports](reports) has raw reports and charts.

| Where | The latest | Earlier ones, from the newest |
|---|---|---|
| One machine | [The runs of release 0.5](runs-of-release-0.5.md) | [One machine after the work on scale](runs-after-the-scale-work.md), [the main workload with groups](world-with-groups.md), [what all the fixes since release 0.3 cost](cost-of-all-the-fixes.md), [what the third set of fixes cost](cost-of-the-third-fixes.md), [what the second set of fixes cost](cost-of-the-second-fixes.md), [what exact cuts cost](cost-of-exact-cuts.md), [the final runs of release 0.3](final-runs.md), [figures of earlier commits](earlier-figures.md), [whole runs at capacity](capacity-runs.md), [what a release of fixes cost](cost-of-the-fixes.md), [why edges made gateways slower](gateway-regression.md), [edges' first benchmarks](edge-measurements.md), [ten minutes](ten-minutes.md), [the baseline](baseline.md) |
| Many machines | [The faster gateways and edges, and the table of phases](speed-on-machines.md), [the same builds on one machine](runs-after-the-speed-work.md) | [Where the time went in release 0.5](where-the-time-goes.md), [Why 400,000 players overloaded their gateways](whole-world-limits.md), [weights, budgets and groups](budgets-on-machines.md), [the new placement](placement-on-machines.md), [the whole world over TLS](whole-world.md), [a call's stages and what grows](stages-and-growth.md), [the first runs with edges](scale-with-edges.md), [the largest runs](largest-runs.md), [every run before edges](scale-runs.md), [the climb to 400,000](scale.md) |
| Faults on many machines | [Recovery on separate machines](recovery-at-scale.md), and [runs after the later fixes](runs-after-the-later-fixes.md) | [Real power cuts](real-power-cuts.md), [faults on separate machines](faults-on-machines.md) |

## Bugs

[bugs.md](bugs.md) is the index of all bugs since release 0.2, and [earlier-bugs.md](earlier-bugs.md) lists the older ones. [The known issues](../README.md#known-issues) are the open ones.
[Some failures of the simulator](untraced.md) have not been traced, and [other things are unproven](unproven.md).
