# Fuzzing the parsers, and checking old data and programs

Unless a line names another commit, the results are of a release build of 4175695d, on a busy machine with 32 cores.

## Fuzzing

Property tests damaged the long forms of the client protocol, WebSocket frames, the frames between servers, edges' packets and a node's disk. Nothing fuzzed HTTP heads, credentials, backups' bodies, config files or CSV, and nothing was guided by coverage.

`testing/fuzz` has a target for each parser. It links libFuzzer and asks stable rustc for coverage, so it needs neither nightly Rust nor cargo-fuzz. It therefore has no address sanitizer. A limit of 1 GiB on the process's data catches large allocations, and an input may take 10 s. The seeds are the golden files and the vectors, and each target repairs its format's checksum. The price of one crate is that a dozen private items became public.

`testing/fuzz/run` gave each target 600 s on one core, on 4175695d with the fuzzers added. The runs after a fix were on eae31b43 or the commit after it.

| Target | Millions of inputs | Target | Millions of inputs |
|---|--:|---|--:|
| `proxy-header` | 21.8 | `replication` | 14.3 |
| `http-head` | 16.7 | `edge-packet` | 11.0 |
| `websocket` | 19.1 | `log-file` | 24.5 |
| `credential` | 11.2 | `log-record` | 15.6 |
| `binary-from-client` | 15.3 | `shard-checkpoint`, after two fixes | 8.3 |
| `json-from-client` | 13.0 | `node-state`, after a fix | 10.0 |
| `resume-token` | 9.2 | `backup-object` | 10.5 |
| `binary-from-server` | 2.4 | `config` | 5.9 |
| `handshake` | 20.0 | `csv` | 0.2 |
| `server-message` | 13.0 | `json-rows` | 5.0 |

The TypeScript and C# clients replay the scenes of `clients/vectors.json` with random damage, without coverage. C# passed 2.3 million scenes in 600 s. TypeScript passed 600 s after its fixes.

| Found | Fix |
|---|---|
| A checkpoint whose count of queued or parked bytes is too low overflowed a subtraction, which panics in a debug build | The counts saturate |
| A map in a form that no release writes was read, and then written as bytes that could not be read | That form is malformed |
| TypeScript threw for a schema that selects an absent table, or that has a field's id of 70 or more | Both are malformed |
| TypeScript had no bound on a schema's nesting. Reading the code showed this, and the fuzzer did not | It has the servers' bound |

Each needs damage with a valid checksum, or a faulty server. The count of delayed messages' bytes is still trusted, since no decoder subtracts from a stored one.

Six later targets got 600 s each, on a busy machine, and found nothing. Neither did 600 s of random damage to the C# client's WebSocket framing.

| Target | Millions of inputs | Target | Millions of inputs |
|---|--:|---|--:|
| `token-state`, the plaintext of a seal | 3.0 | `key-set` | 4.4 |
| `identity` | 3.6 | `game-source` | 0.08 |
| `manifest` | 5.2 | `game-bundle` | 0.12 |

The two targets for games start an engine for each input, so their search was shallow. The CSV target is slow, so its inputs stayed under 200 bytes.

## Old folders and backups

Each old binary ran four nodes with its own Driftmere. It loaded 60,800 rows, enough for checkpoints, and committed about 10,000 calls while one node was killed and restarted. Once play had stopped, `zonedb log --picture` listed the rows, and all processes were killed. Today's binary then listed them again. After each start and restore, play went on and the sum of gold was unchanged.

| Written by | Folders in place, and after another kill | `restore --from-folders` | `restore --from`, and `export` against the old binary's |
|---|---|---|---|
| 1f32755 | Every row is equal | Every row is equal | It had no backups |
| 501c02f | Every row is equal | Every row is equal | Every row is equal |
| 23e19fe7 | Every row is equal | Every row is equal | Every row is equal |

## The programs of 23e19fe7

- Its games pass their own tests. Of all its flags and variables, only `--accept-data-loss` is gone.
- Its tests of the pages, the guides, the tutorial and the client pass with today's binary and client library. Two pages needed the changelog's `storage: sessionStorage`, and the tests' fake server needed today's encoding. Its byte vectors were left out.
- Its own client library stops with the error that tells it to upgrade.
- The commands of its tutorial and its cluster on one machine work from the release's tarball, outside the checkout. So do `load`, `backup run`, `export` and `drain`. That tarball held a build without a profile, and systemd was not used.
- Of 25 scenes that show faults of 23e19fe7, 24 hold as they are. The moved cluster with a dead machine holds with the changelog's steps: `zonedb adopt`, and `stop-waiting` without the flag.

## `zonedb dev`, and two workloads

With a preloaded clock, `zonedb dev` committed a call within 4 s, and had lost none, after a week away, a crash, suspensions of 30 s to a week, and a renamed or copied folder. Two of the first five runs seemed to lack the last call, though both worlds had it. In the one whose output was kept, the check had ignored the transaction that `log --picture` prints after a follower's picture.

`smoke.toml` passed. `faults.toml` ran once, unpinned, at a load average of up to 95, and broke L1 and S5: thousands of bots were still owed frames at its end. Its 15 servers got 2.5 cores in all. That points to starvation, and [on a quiet machine](final-runs.md) `d9ae5b76` kept every promise and met all eight bounds.

## Auditing release 0.5

A model that wrote none of the product's code did this, from the documents. Unless a line says otherwise, the results are of an optimized build of 1621423a, on 32 cores at a load of 100 to 140. [The verdicts](../testing/audit/verdicts.md) are of the final commit.

### Where the new checks went

The audit proper replays Driftmere by its own copy of the rules, so rooms would have needed a second game and a second copy. The record check needs no rules, because each run logs what it did. So rooms, views that read their centre's row, slow hosts and demotions became [its extras](../testing/audit/record/README.md#extras), and every older check applies to them. The short run in `./test` has none of them.

- Rooms have the world's own coordinates, and two tables of rooms share their keys. A wall that leaks then shows at once, where small rooms far apart would hide it.
- The record's clients had random queries, so gateways seldom made their frames together. The extra `groups` gives most of them only eligible queries, and requires the gateways' counters to show such frames. About one frame in six is then made in a group.
- Nothing outside a node says that a replica is demoted. The check infers it: a shard that heals beside a dead node after a restart must have demoted that node.
- The queue of logins needs over 100 clients on a full thread, which the record's 29 cannot give. It has a scene instead.

Each of the 17 new planted faults was found.

### What the first runs showed

| Finding | Cause | What was done |
|---|---|---|
| After the runbook for going back, the whole world waited | Release 0.4 doubts folders that are copies, and the runbook left out its `adopt` | The runbook has that step, and a scene follows it |
| A lagging gateway was emptied, and got 18 of 32 zones a second later | [regions-2](bugs/regions-2-new-writer-forgets-a-share.md) | It is listed, with a test |
| Two zones of 20 did not heal from a power cut 7 s after a node was cut off (seed 102) | A second node was on a quarter of a processor, and its peers lost touch with it from 5.2 to 5.8 s, just when the demotions were due. The zones went on once the first node was back | H3 is not judged if a host was slow during the demotion. Seven later sequences healed |
| 190 calls ended as *unknown* with no fault about (seed 107) | Starvation. In one such call's 14.8 s the machine stalled for 13.5 s, and rows took up to 2 s to cross a border. No call ran twice, and no frame was wrong | Nothing |
| Two nodes exited under failing reads (seed 110) | They were still starting after the last fault, and a starting node may exit | The check tells that from the node's log |
| A subscription without its role failed as `Unavailable` (seed 102) | M2 allows that at a gateway which is not sure of its game | It is accepted within 3 s of a fault |
| "Is still being emptied" counted as a rejection of an honest call (seed 106) | The guide to rooms has that rejection | The check of rooms requires the old room to have contents then |
| Half of the calls in the upgrade's scene were refused or *unknown* | Our wrong guess was a slow upgrade. The world was whole after 4 to 9 s. Each step carried all its player's receipts over a border, which overloaded the zones | The players call a sixth as often, and all their calls commit |
| The whole audit had done 10 of its trials after ten minutes | One trial makes 4,200 connections, which the starved machine took over five minutes for | It was stopped. Twenty other trials then held, with their bounds on waits |

### The scripts of earlier bugs

Of the 139 scripts that show the bugs of ff2859ff and b3fac761, 133 hold as they are, given the binaries of releases 0.1 and 0.2. The others are these:

| Script | Why it does not hold | Result |
|---|---|---|
| studio-8 | Its fix took another form, and it failed at b3fac761 too | It still fails |
| stress-6 | Starvation. Its 80 scouts caught up after 14 s, and it allows 10 | With priority over the machine's other work it holds, after 4 s. Beside it, b3fac761 took 5 s |
| disks-9, leads-6 | `stop-waiting` and `adopt` need `--no-disk-was-restored` | A copy with that flag holds |
| trades-9 | A `.returned()` that throws now waits, so its call ends after the script's 30 s, and an export of all tables is refused meanwhile | A copy that waits longer and gives `--rows-only` holds, as before because the manual states the limit |
| upgrades-5 | `export` does not overwrite another world's files | A copy with `--replace` holds |

Three scripts that hold as they are also run `stop-waiting` or `adopt`, and might hold only because it is refused. Copies of them with the flag hold too: disks-1, disks-8 and leads-2.

On the final commit, 2ddc557b, all 139 were run again. The results were the same, except that stress-6 held at once. All seven copies held too.

## The last sweeps and scripts

These ran on `2567b02e`. It differs from the audited `2ddc557b` in [one rule of edges](bugs/x-paused-edge-outwaits-its-hold.md), which a pinned seed asked for.

The oracle passed 455 new seeds of each of 11 kinds, which is 5,005 runs. Its dense crowd was left out.
`testing/sim/sweep 50100000 20000` took 585 core-minutes, with every assertion on. **Nine of the 20,000 seeds failed.** None showed a lost call or a wrong row, and none broke R2. Only one is fully explained.

| Seeds | Report | What is known |
|---|---|---|
| 50105035 and 50111485 of `crowds`, 50105209 and 50106920 of `--churn` | A cut in a calm time | [It is not traced](bugs/x-cut-in-a-calm-time.md) |
| 50106573 of `ticks` | A tick stopped | All clocks ran two hours ahead and came back, which is [hooks-203](bugs/hooks-203-ticks-wait-after-a-clock-is-set-back.md) |
| 50110894 of `backup` | B2 | [An empty transaction was dated too early](bugs/x-closing-dated-by-its-stamp.md). The cause is inferred |
| 50112268 and 50119142 of `lone-shared-outage` | ST1 | They look like [the checker's remaining false alarm](bugs/x-stall-told-earlier.md) in that focus. We did not trace them |
| 50115459 of `rooms` | The backup forks | All nodes crashed, and a former disk was put back and adopted. That looks like [backup-2990](bugs/backup-2990-stop-waiting-forks-the-history.md). We did not trace it further |

The outside scripts of the folders `answers`, `healing`, `failures`, `wrong` and `reach` hold, all 31. So do the old disk beside a machine that has returned, the three variants of the collapse, and the idle cluster, once each.
A wrapper added `--no-disk-was-restored` to `stop-waiting` and `adopt`, and a copy of the balancer's script named its proxy with `--trusted-proxy`. The script of the grey node first found the machine too busy to judge, and held when it had priority.
