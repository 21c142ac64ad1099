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
