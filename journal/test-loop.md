# Overlapping the tests

`./test` took about 27 minutes on 32 cores, although it needs only about 270 core-minutes, which is 8.5 minutes of that machine. Its steps waited in a row, and half of them mostly sleep.

## What was done

| Change | Its own gain |
|---|---|
| No debug information in the profile `dev`, and no scripting in the log engine | The first build of the tests fell from 69 core-minutes to 48 |
| No second debug build, and only `zonedb` in release | 44 units and two binaries fewer. Not timed apart |
| Steps start as soon as what they need has passed (`scripts/run_tests.py`) | The first run took 728 s from an empty folder, beside other builds |
| TypeScript files run four at a time | That step takes 162 s |
| Twelve clusters at once, not eight | See below |

Suites that only compute run in the scheduler's idle class, so a server that wakes up takes their core at once. Every test and seed is kept.

## What failed

**Twenty-four clusters at once.** The review proposed that, since a cluster uses 0.4 cores. Alone, all 570 tests then passed in 143 s, but the disk was 99% busy, with up to 76,000 writes a second.
Beside the other steps, six tests failed. For 80 s nodes reported `disk=Slow` and gave up their writers, so scenes that wait for one writer's next step never got there.
The disk is the limit, and not the processor. The suite is not the longest step either, so twelve at once cost nothing.

**The storage suite on the same disk, in the idle class.** This is the suspected second cause, and it was not shown apart. A process that is starved inside the file system holds a handle of its journal, and every sync waits for that.
Suites in the idle class now keep their files in `/dev/shm`, and the build is synced before any server starts.

**Clusters in `/dev/shm`** would end all such trouble. That was rejected: their syncs would take no time, which closes the windows that their faults aim at.

## A fault of the harness that the overlap showed

One test broke L1 and S5 on a busy machine, with all three nodes losing touch for 6 s at a time, together, for 90 s. Its relays run on the test's own thread, and so did the checker.
A first check came before the streams had converged, and took 6 s. That cut the nodes apart, and the 0.2 s before the next check were too short to elect writers. The checker now runs on another thread, and no limit has changed.

## The result

At `5ef96b58`, `.ci/run` passed in a fresh clone in 791 s on an idle machine of 32 cores, with 320 core-minutes. That is one run. The build takes 195 s, and the simulator's seeds then take 594 s, of which they have the machine alone for the last 220.

## Tests that failed by chance

One CI run failed in one cluster test, at a load of over 200. The load was the first suspect, and was not the cause. Nearly all of it is in the idle class, and that test's cluster had started in 0.6 s.

To find such tests, each was run as a process of its own, ten at a time, beside builds of normal priority at a load of 100 to 160 on 32 cores. That is far harsher than CI.
Three rounds of the cluster suite, about 1,900 runs, had two failures. The first test below was also run by itself, 24 at a time.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `access::a_row_whose_migration_fails…` | 24 of 150 | The product: [a hand-over while a verdict was outstanding](bugs/x-handed-over-without-a-verdict.md) | With the fix alone, 0 of 100. The test now also has one gateway and a patient client, since a failover or a reconnect may rightly turn its player away |
| `upgrades::old_servers_hold_a_finalizing_up…` | 1 of 2 | The product: a slow disk had just moved the directory's writer, and the refusal named only the servers that the new one had heard. It waited for the gateways, but not for the nodes | It waits for every node that answers. No test forces that order |
| `runaway_scripts::hundreds_of_endless_timers…` | 1 of 3 | The test: it allows no election, and the shared disk stalled all three nodes | Its cluster has no faults, and now keeps its files in memory |
| `large_rows::a_timer_deletes…over_links_of_100_mbit_s` | Took up to 71 s, and each of its waits has 90 | The harness: the relays share one thread, and decoded the 36 MB although they only had to slow it. All nodes lost touch in 4 runs of 4 | Such frames pass undecoded. No node lost touch in 4 runs |
| The lair of `wolfmarch.test.ts` | Never seen | By reading: a player who dies wakes in the town, and its kills there counted | It stays in the town |
| The property tests | Never seen | They drew new cases in every run | `./test` fixes their seed |

Both failures of those rounds began with a stalled disk. So the steps of the clients and the packages, which install and unpack hundreds of megabytes, now keep their files in memory too.

Priorities protect servers from the suites that compute, but not from each other. Here a run of the bench took 1.2 cores, and that suite starts about eight at once. Twelve clusters took about 6, the TypeScript tests 1.1 for two files, and the audit 2.
With five such steps at once, and the short audit and the known bugs at their heels, bursts could fill the machine. Now three run at once. By the steps' earlier times they still end over 100 s before the simulator's seeds. Neither change was timed in a whole run.

### What still needs a machine with room

These judge promises or figures that hold only while servers get to run, so they were left as they are:

- The bench's runs play on a schedule. `hosts` and `fleet::callers_and_observers…` each failed once while real-time processes had 24 of the 32 cores.
- The audit's short run requires that connections last, and nine cluster tests require that no call is refused. A stall of about 1.5 s can fail them.
- `runaway_scripts::hundreds_of_endless_timers…` is the most sensitive, since one silence of a node starts an election. In memory it failed in 1 run of 8, beside those real-time processes. That silence was not traced further.
- `backup::moving::timers_move_with_their_rows…` must pause its world within 5 s of setting a timer.

**A measurement can mislead.** Linux shares the processors equally between sessions if `sched_autogroup_enabled` is set, and `nice` and the idle class count only within one. So a `./test` beside seven other busy shells gets an eighth of the machine for all its servers, whatever their priority.
