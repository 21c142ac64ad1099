# Timers that discard work

## The question

[The collapse after a power cut](recovery.md) came from a timer that threw away work which was making progress. About thirty other timers and bounds discard work. Does any of them feed a loop, so that a world stays down after the cause has gone?

## The method

One busy machine ran 4,100 players, with a town of 800, on six nodes, two gateways of three threads and two edges. One kind of server was squeezed for 12 s, by a quota of processor time or by a delay of all that it sends.
It then had a quota at which it had been 60% busy, so that a loop could keep itself going. Each scene ran once, and counts were read every 3 s. "Back" is when nine tenths of the frames were made again. The checker found no broken promise.

| Scene | Squeeze | Most work done again, a second | Back, s | Resets |
|---|---|---|--:|--:|
| G1 | Gateways get 25% of what they need | 694 clients failed over | 6 | 0 |
| G2 | 7% | 1,415 feeds reopened, 1,366 clients failed over | 6 | 0 |
| G3 | Gateways' messages are 1.7 s late | 833 resumes, 2.1 times the requests | 9 | 0 |
| G4 | 3.5 s late | 1,264 resumes, 113 snapshots, 6 times the requests | 15 | 5 or fewer |
| N1 | Nodes get 30% | 1.9 times the requests | 6 | 0 |
| N2 | 10% | 71 feeds reopened, 13 elections, 3.1 times the requests | 6 | 0 |
| N3 | Nodes' messages are 0.7 s late | 2,152 elections, 466 feeds reopened | 6 | 0 |
| N4 | 3.5 s late | 1,541 elections, 1,819 feeds reopened, 2,208 resumes | 9 | 5 or fewer |
| E1 | Edges get 25% | Nothing | 6 | 0 |
| E2 | 6% | 578 resumes | 6 | 5 or fewer |
| E3 | Edges' messages are 3.5 s late | 2,478 resumes, 246 snapshots | 9 | 5 or fewer |

Those four scenes had five resets together. **No scene stayed down.** The counts are by kind of work and not by timer, so which timer fired in a scene is from reading. P is the power cut of [400,000 players](recovery-at-scale.md), with its copies on one machine.

## The timers

| Timer | What it discards | Outlasted in | Why it feeds no loop, or what was done |
|---|---|---|---|
| **Feeds** | | | |
| The overdraft, 1 s a part | Nothing itself, but each past grew while it waited | P | **It fed one.** [Fixed](bugs/x-teleports-outlast-a-recovery.md) |
| `widen`, `narrow`, `want_past` | A mirror's rows | P | **Three in ten far snapshots.** Fewer now, by the same fix |
| The first plan's `NEXT_MAP_WITHIN`, 0.9 s | The wait, so far zones were fetched in vain | P | [Fixed](bugs/x-resets-after-a-power-cut.md) |
| `try_another_replica`, 1 s | Batches on the way | G2, N2 | A feed then stays for 10 s |
| The return to the writer | The same | N2, N3 | Only to a node that answers, and the mirror stays |
| `Reading::fail`, after 4 pings | The same, or a snapshot, and the guess of the writer | G2, G4, N3, N4 | Any message from the node counts as an answer, and the pause grows |
| `LINGER_FAR`, 1 s | An idle mirror | G2, P | It grows with the round, and waiting streams keep theirs |
| `LONG_PAST`, 100 ms | That much of a past | Not seen | Once for each mirror |
| The hub's `BACKLOG_BYTES` | Batches for a slow thread | Not reached | They are read again from the log, at the node's pace |
| **Gateways** | | | |
| `late_after`, 5 s, or 30 s for a resume | A stream's backlog | P | A reset leaves less work. [Resumes that were sent on got 5 s](bugs/x-resets-after-a-power-cut.md), which is fixed |
| `RESEND_AFTER`, 0.5 s | Nothing, but it repeats a call | G3, G4, N1 to N4 | It grows to 2 s, and calls end after 10 s |
| `OVERDUE_AFTER`, 1 s | A draft | G1, G2 | Never with a costly backlog, and hand-overs have a rate |
| `CUT_OFF_AFTER_PINGS`, 1.5 s | All connections | G3, G4, N4 | Any message doubles it. It cost the most, and ended with its cause |
| `EDGE_SILENT_CHECKS`, 3 s | An edge's connections | E3 | Counted in checks, so a slow gateway blames nobody |
| `BEHIND_AFTER`, 10 s | One connection | Not seen | Only while the mirror is healthy and behind the client |
| `GATEWAY_HOLD`, `DROPPED_AFTER`, 3 s | A connection, or a result | Not tried | They need hooks or a migration, and promises set them |
| **Edges** | | | |
| `GATEWAY_SILENT_CHECKS`, 0.3 to 1.2 s | A thread's connections, whose standbys then fetch zones | G1, G2, G4, P | An edge grows wary after a false alarm. P moved 43,000 clients so in its first 10 s, and none later |
| `CUT_OFF_AFTER`, 1.5 s | All connections | G4, E3 | Clients wait before they dial again |
| `SLOW_LINK_CHECKS`, 2 s | A gateway's connections | Not tried alone | Only if another link is quicker |
| `LAST_CHANCE` | A wait for a welcome | Not tried | It needs hooks, and comes once for each client |
| **Nodes** | | | |
| `SILENT_AFTER`, 0.2 s | A writer's uncommitted tail | N2 to N4 | A peer that returns is given longer. In N3, elections fell to a sixteenth within the squeeze |
| `LEADERLESS_MAX`, 0.6 s | Nothing: it ends only feeds that are level | N3, N4 | |
| The outbox's `RESEND_AFTER`, 0.25 s | A window on the way | N1 to N4 | It asks for the writer first, ever less often |
| `EXPIRES_AFTER`, 10 s | A feed | Not reached | Its reader has been silent for as long |
| `PAGE_WITHIN`, 0.4 s | Nothing, unless the page was lost | Not tried | The world had no shared tables |
| Snapshots' `IDLE_MAX`, 3 s | A replica's snapshot | Not tried | It counts from the last request. [replication-13](bugs/replication-13-snapshot-never-finishes.md) is what is left there |
| **Links** | | | |
| `SILENT_CHECKS_MAX`, 3 s | A link's queue | Not reached | Any byte counts, and so do only the checks that were made |
| `QUEUE_BYTES_MAX`, `GREET_WITHIN` | Messages, or a handshake | Not reached | No message was dropped in any scene |
| **The directory** | | | |
| `SILENT_AFTER`, 2.5 s | A gateway's region | G3, G4, N4 | See the rules of succession in [recovery.md](recovery.md) |
| `LAG_LASTS`, 4 s, and a thread's speed | The same | G1, G2, P | **It prolonged P,** in which threads with a backlog of teleports seemed slow. They are now excused |

## What this does not show

A loop can need a size that one machine lacks: the overdraft's did not show here. No scene had a narrow link, so [ledger-8](bugs/ledger-8-late-zone-is-not-reported.md) is as it was.
