# Where the store's library differs from what we assumed

A model read `object_store` 0.14.3 beside our use of it, and showed the first two of these on a real agent with a mock of S3. No real provider was tried. The tests are in `crates/zonedb/src/backup/store/tests.rs`.

| What we assumed | What happens | The fix | What lost |
|---|---|---|---|
| `AlreadyExists` means that the object exists | It also stands for status 409 after the last retry. A lone agent stood by for 6 s, and left a gap of 8.7 s | `create` looks for the object, and fails if there is none | A check in the upload of segments alone. Three other callers had the same fault |
| `create` returns false only for another writer's object | A write that is stored and answered with 500 is repeated, and meets itself. A restore was refused | `Store::claim` compares the bytes, and a restore's record has its new world's random id | No retries for conditional writes |
| Every store has bulk deletion | Some answer 501, and nothing expired | Always delete one object at a time, 20 at once. An agent deletes about one a second | Falling back after an error needs a list of each provider's errors. An option leaves the default broken |
| 30 s is enough for a request | That includes the body. A segment of 32 MiB needed 9 Mbit/s to itself, or was tried for ever | The limit is `AWS_TIMEOUT` and a second for each 16 KiB | One long limit, with which a dead connection would hold up the backup for as long |
| A listing shows all that a folder holds | A killed writer leaves `NAME#1`, which is hidden | An expired base or group of segments is removed whole | Deleting such files wherever they are, since another agent may be writing one |

A killed writer can still leave one such file beside a game or a small object such as `newest`, whose folders never expire.

A failure to delete used to share one line of the status with failed checks, and any other trouble hid it. It now has a line, a metric and an alert of its own. It does not fail `zonedb status --check`, which decides whether a machine may be stopped.

The same reading found 87 lines that use raft-rs's fields and hidden methods, so that crate is pinned to 0.7.0.
