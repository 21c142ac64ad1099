# The journal

One file for each key decision: the problem, what was tried, the numbers, and what we guessed wrong. Many figures here were taken
on a machine that was busy with other work, and say so. The ones to quote are in [docs/performance.md](../docs/performance.md).
The independent testers and reviewers that these entries mention were language models.

| | |
|---|---|
| **Shards** | [Transactions](shard-transactions.md), [moves](moves.md), [keys and homes](keys-and-homes.md), [rooms](rooms.md), [rooms in views](rooms-in-views.md), [owners of several tables](several-owners.md), [call records](call-records.md), [who pays](who-pays.md), [committed work](committed-work.md), [seeing players off](seeing-players-off.md), [the game's runtime](game-runtime.md), [parameters across publishes](signatures.md), [queries' placeholders](query-placeholders.md), [views that depend on the viewer](views-of-the-viewer.md), [errors for callers](errors-for-callers.md), [resuming a load](resuming-loads.md), [large transactions](large-transactions.md), [stopping scripts](stopping-scripts.md), [ticks](ticks.md), [sharing the thread](sharing-the-thread.md), [freezing a shard](freezing-a-shard.md), [large zones](large-zones.md), [the layers](shard-layers.md), [seeing over borders](seeing-over-borders.md), [requests with replies](requests-and-replies.md), [shared tables](shared-tables.md), [imports](imports.md), [migrations](migrations.md), [ignoring nothing](ignoring-nothing.md) |
| **Nodes** | [Every start is suspect](restart-rule.md), [two fixes that raft-rs lacks](raft-fixes.md), [two processes with one id](fencing.md), [grey failures and quick failover](grey-failures.md), [trust belongs to a disk](disk-identity.md), [witnessed stops](witnessed-stops.md), [no disk vouches for itself](no-disk-vouches.md), [healing without an operator](healing.md), [one crate for Raft](consensus-crate.md), [changing members](changing-members.md), [their model](membership-model.md), [a node goes by its own clock](time.md), [what no system can prevent](beyond-any-system.md), [echoes from a quorum](echoes-from-a-quorum.md), [the acknowledgement in a large cluster](acknowledgements.md), [starting the logical clock](roll-call.md), [liveness](liveness.md), [failover](failover.md), [sharing a node](node-fairness.md), [a hot zone's writer](hot-writer.md), [batching](node-batching.md), [one wait for a call](one-wait-a-call.md), [who serves feeds](feeds-from-followers.md), [too many pictures](backfills.md), [old values](old-values.md), [one log and one sync](log-and-sync.md), [lost and foreign files](stored-files.md), [the log in memory](log-in-memory.md), [links](links.md), [what counts as a machine](machines.md), [starting 2,000 zones](starting-2000-zones.md), [one crate for the formats](formats.md), [cheaper calls](cheaper-calls.md) |
| **The directory** | [Placement](placement.md), [rolling upgrades](rolling-upgrades.md), [one stop for release 0.5](one-stop.md), [regions](regions.md), [who moves load](who-moves-load.md), [weighing nodes](weighing-nodes.md), [needless moves](needless-moves.md), [placing clients by demand](demand.md), [a thousand processes](many-processes.md) |
| **Gateways** | [One way to make a frame](frames.md), [exact cuts](exact-cuts.md), [the definition of a frame](frame-definition.md), [making frames cheap](frame-cost.md), [steady frames](steady-frames.md), [groups](groups.md), [what the country costs](country-cost.md), [what a nearest K costs](nearest-cost.md), [replaying a gateway](replay.md), [waits that follow the room](quiet-worlds.md), [sparse worlds](sparse-worlds.md), [idle channels](idle-channels.md), [batches of calls](batches-of-calls.md), [late streams](late-streams.md), [rare seals](rare-seals.md), [partial resets](partial-resets.md), [catching up](catching-up.md), [finding changes](finding-changes.md), [the sweep and overload](overload.md), [floods through an edge](floods.md), [waiting for memory](gateway-cache.md), [far zones](far-zones.md), [budgets for mirrors](gateway-budgets.md), [warm standbys](warm-standbys.md), [limits and aiming columns](limits-and-columns.md), [several threads](gateway-threads.md), [sockets](client-sockets.md), [from accept to WebSocket](listener.md), [the cost of TLS](tls-cost.md), [budgets](client-budgets.md), [sharing a gateway among players](gateway-isolation.md) |
| **Edges** | [One connection for a player](edges.md), [their benchmarks](edge-measurements.md), [long frames](long-frames.md), [why gateways got slower](gateway-regression.md), [one scheduler](gateway-scheduler.md), [whole runs at capacity](capacity-runs.md), [figures of earlier commits](earlier-figures.md), [the final runs](final-runs.md), [subscriptions behind a full edge](full-edges.md), [late gateways](late-gateways.md), [ending overload](ending-overload.md), [on separate machines](scale-with-edges.md), [the new placement there](placement-on-machines.md), [weights, budgets and groups there](budgets-on-machines.md), [the cost of a call](call-path.md), [a second time](call-path-again.md), [storms and rebalancing](edge-storms.md), [a busy gateway is not a dead one](busy-is-not-dead.md), [cheap arrivals](cheap-arrivals.md), [the queue of logins](queue-of-logins.md), [dense crowds](dense-crowds.md), [overloaded threads](overloaded-threads.md) |
| **Clients** | [The wire format](wire-format.md), [its short forms](short-forms.md), [its versions](protocol-versions.md), [structs and enums](structs-and-enums.md), [events](events.md), [two clients alike](typescript-client.md), [what the clients got wrong](client-defects.md), [leaving a dead or stopping server](client-failover.md), [real links](real-links.md), [real providers](real-providers.md), [several providers, proxies and phones](reach.md), [spreadsheets](spreadsheets.md), [a client for Unity](csharp-client.md), [React and the packages](react-and-packages.md), [keeping guests](guests-are-kept.md), [a world's proof to a guest](proving-a-world.md), [the console](console.md) |
| **Access** | [Kicks and bans](kicks-and-bans.md), [calls over HTTP](http-calls.md), [rotating secrets](rotating-secrets.md), [the record of signing secrets](signing-record.md), [one key for each subject](subject-keys.md), [guests and roles beside a provider](defaults-of-sign-in.md) |
| **Backups** | [Backup and restore](backup.md), [gaps](gaps.md), [timelines](timelines.md), [who deletes](pruning.md), [calls in doubt](calls-in-doubt.md), [the store's library](object-store.md), [salvage](salvage.md), [keys of two worlds](keys-of-two-worlds.md), [moving a world](moving-a-world.md), [commands that destroy](commands-that-destroy.md), [SQL](sql.md), [reading the log](log-from-a-backup.md) |
| **Checking** | [The checker](checker.md), [publishes against a model](publishes-against-a-model.md), [documents that disagreed](disagreeing-documents.md), [judging frames](frame-oracle.md), [the simulator](simulator.md), [edges in the simulator](simulating-edges.md), [the independent audit](independent-audit.md), [a game's own tests](game-tests.md), [test switches](test-switches.md), [overlapping the tests](test-loop.md), [faults on separate machines](faults-on-machines.md), [fuzzing, old data and old programs](proof.md), [every bug found](bugs.md) |
| **Measuring** | [How latency is measured](measuring-latency.md), [tracing views](tracing-views.md), [where the time goes in the whole world](where-the-time-goes.md), [the baseline](baseline.md), [what a release of fixes cost](cost-of-the-fixes.md), [what exact cuts cost](cost-of-exact-cuts.md), [what the second set of fixes cost](cost-of-the-second-fixes.md), [what the third set cost](cost-of-the-third-fixes.md), [what all the fixes since release 0.3 cost](cost-of-all-the-fixes.md), [the main workload with groups](world-with-groups.md), [one machine after the work on scale](runs-after-the-scale-work.md), [a machine's first run](cold-memory.md), [ten minutes](ten-minutes.md), [many machines](scale.md), [how they are coordinated](separate-machines.md), [one cut for all logs](one-cut-for-all-logs.md), [their runs](scale-runs.md), [a call's stages and what grows](stages-and-growth.md), [real power cuts](real-power-cuts.md), [the largest runs](largest-runs.md), [the whole world over TLS](whole-world.md), [why 400,000 players overloaded their gateways](whole-world-limits.md), [optimized builds](optimized-builds.md) |

## Still missed or unproven

[The known issues](../docs/known-issues.md) list the open bugs, and [bugs.md](bugs.md) is the index of all bugs. This list is of the other gaps, and repeats a few of those bugs.

### Safety and staying up
- Changes of members have had the most bugs, and a model found four more that the simulator had not. It checks only safety, at small bounds,
  and leaves out snapshots, founding and raft-rs itself ([membership-model.md](membership-model.md)).
- Which of two processes with one id stops is decided by a 2 s probe, so a copy can replace a node that is only cut off. No call is lost by that.
  Two such copies at once count as two lost disks, and a shard with one replica has only the probe ([fencing.md](fencing.md#not-covered)).
- In a game with `onAdmit`, a move to a gateway that has just started needs the player's shard ([checks-5](bugs/checks-5-a-move-needs-the-players-shard.md)).
- New faults change what the simulator's old seeds do, so a bug whose only test is its seed is weakly guarded.
  Few seeds reach a window that a row moves into. The simulator's disk has no files, so it does not purge.
- Dead letters are kept until an operator clears them. A zone that has 64 MiB of them stops their senders, and has as much room again for new callers ([moves.md](moves.md#dead-letters-have-no-bound)).
- Gifts from other zones can make a row own five times its limit, and a little more. It can always move and be deleted, in steps ([large-transactions.md](large-transactions.md#owners-that-gifts-have-made-too-large)).
- A wrong time that most nodes start with, or that an operator accepts, can get a session's calls refused, or answered *unknown*, for as long as it was out by ([time.md](time.md#not-covered)).
- Every limit on a payer is for one identity or one row, so many guests together get many shares ([who-pays.md](who-pays.md#not-covered)).
- A disk that something other than the log fills waits for an operator ([log-and-sync.md](log-and-sync.md#a-full-disk)).
- One run of a script can hold its node's thread for about 270 ms ([stopping-scripts.md](stopping-scripts.md#not-covered)).
- A gateway shares its time among identities, but some work is still done in one go, such as copying one very large snapshot ([gateway-isolation.md](gateway-isolation.md#not-covered)).
- A gateway that some node has never answered, or that has had no directory for 10 s, refuses the players whose own zone it cannot reach ([seeing-players-off.md](seeing-players-off.md#a-gateway-that-a-node-does-not-know)).
- Messages go round a stopped home only once the directory or the sender's zone has noticed the stop, after about 3 s. Those sent earlier, and rows given to an owner in another zone, wait for that home ([keys-and-homes.md](keys-and-homes.md#when-the-home-has-stopped)).
- `testing/audit/run --short` once saw no `BadToken` reset for a token of another query. The audit's forger skipped frames that came in pieces, which would explain it, and it now joins them.
  The record does not show whether that was the cause ([independent-audit.md](independent-audit.md#four-checks-that-had-become-too-loose)).
- The independent audit has passed through edges only on one machine ([independent-audit.md](independent-audit.md#whole-runs-with-edges)). It does not reach load balancers, public keys, `stop-waiting` or clocks that are far ahead: see [its README](../testing/audit/README.md).
  It meets a row that is full of leases only by chance.
- An exchange of requests has no timeout, and a client is told *unknown* after 30 s. If a game's `.replied()` fails, the two sides can disagree until an operator acts on the dead letter ([requests-and-replies.md](requests-and-replies.md#not-covered)).
- The C# client has not been run in Unity, Godot or .NET, and Mono's TLS makes garbage for it ([csharp-client.md](csharp-client.md#not-covered)).
- Some bindings compile with a warning: in C#, those of a game with no calls or no queries (CS0414), and in Rust, those of an enum that has fields and a variant called exactly `Unknown` (an unreachable pattern).
- Arguments that follow a slider can make `useQuery` fail and recover by turns, since it does not debounce them.
- One zone without a writer holds up the backup of the whole world, and a backup is not encrypted ([backup.md](backup.md#not-covered)).

### Speed
- No run of `world.toml --backup` has met its bounds on latency. All were on a busy host, at a small scale ([backup.md](backup.md#measurements)).
- A zone of 10,000 NPCs at 10 Hz has met its bounds in ten of twelve runs, all on a busy host. With repeating timers in place of `everyRow` it misses 10 Hz ([ticks.md](ticks.md#ten-thousand-npcs)).
- A gateway is still slower than at `1f32755` ([gateway-regression.md](gateway-regression.md)). `internet.toml`, `storm.toml --tls`, `peak_faults.toml` and `login_wave.toml` miss their bounds.
- On a starved host, `peak_faults.toml`, `storm.toml --tls` and `internet.toml` have each fallen so far behind that they broke L1. `storm.toml --gateways 13` still does on such a host. The others have not been run since failovers were damped ([edges-8](bugs/edges-8-in-a-world-of-16-zones-or-fewer.md)) and catching up was made cheaper ([gateway-regression.md](gateway-regression.md#overload-that-did-not-end)).
- `hot_zone.toml` keeps every promise, but has met its bounds on no host so far. On a busy host its writer takes 7.0 to 7.7 µs a commit, where the bounds allow 5.7 ([hot-writer.md](hot-writer.md#still-missed)).
- The bounds that are missed, and the measurements not yet made, are listed in [docs/performance.md](../docs/performance.md#what-is-missed).
- `world.toml` has 15 to 48 ms of slack on a quiet host, and misses on a busy one, as does `overload.toml` once its flood is over. The newest commit has had only a busy one.
- `ten_minutes.toml` has never exited 0. Its stall and its growing disk [are mended](ten-minutes.md), but no run since has had a quiet host for ten minutes.
- A server's first minute is slower on a machine whose memory is backed on demand ([cold-memory.md](cold-memory.md)).
- In a flood of calls the p99 is 1 to 6 s, and on a busy machine an answer has taken 7.5 s of the 10 allowed ([overload.md](overload.md)).
- Frames made from shared chunks a cell were not built, only two designs on either side of them ([finding-changes.md](finding-changes.md)).
- Old values rebuilt from a checkpoint were measured in one shard, not in a cluster ([old-values.md](old-values.md)).
- Short rounds halved the time to an acknowledgement, but cost lightly loaded nodes half as much CPU again, and doubled its p99 in one run of
  `borders.toml` ([node-batching.md](node-batching.md)).
- A gateway is three-fifths kernel, and the rest is cache misses spread thin ([gateway-cache.md](gateway-cache.md)).

### Scale
- With edges, the best runs on separate machines missed the bounds on latency: by a little at 30,000 players, and by 60% at 120,000. Real power cuts broke no promise, but the waits after the loss of a gateway and of an edge were twice their bounds.
  The whole world has not been run with edges ([scale-with-edges.md](scale-with-edges.md)). The items below are from before edges.
- The whole world has kept every promise in one run, on older code, and missed its seven bounds on latency. The largest world to meet them all has 120,000 players, for
  150 s and at 375 a core, which is 35% fewer than at 30,000 ([largest-runs.md](largest-runs.md)). That too is one run, on older code.
- A commit takes twice as long among 136 machines as among 22. A node's many links to gateways can do that alone, and pausing for longer did not cure it ([scale.md](scale.md#the-links)).
  The whole world's drift and slow seconds have not been traced for certain.
- A node's bound on pictures is tested in the cores and the simulator, not by a backlog at the whole world's size ([backfills.md](backfills.md)).
- Every gateway comes to have a connection to every node. Far watchers make the mirrors grow with the world, and the bytes for each player grow a little.
- What repair does to answers, at sixteen replicas at a time, has not been measured.
- The systemd units are verified, and their flags parsed, but no test runs them under systemd ([react-and-packages.md](react-and-packages.md#not-covered)).

### Security
- One JWT cannot be revoked before it expires, except by the game's `onAdmit` hook. Only a game that has that hook can ban a player ([kicks-and-bans.md](kicks-and-bans.md#not-covered)). Limits are for each gateway, not for the cluster.
- Whoever has the cluster's secret can claim to be any node.
- After a leak of the signing secret, a forged guest cannot be told from a real one ([rotating-secrets.md](rotating-secrets.md#not-covered)).
