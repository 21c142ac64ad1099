# One crate for the formats

**Problem.** What is stored or sent between servers was defined in seven crates, the three version numbers were in three of them, and each reader of an earlier
release's data lay beside today's logic. Rolling upgrades need one place that knows what each version may contain. Only backups had golden files, so swapping
two variants of a log record would have passed every test that writes and reads with the same build.

**Decision.** `crates/format` has those types, `versions.rs` the numbers, and `migrations/` the decoding of earlier data. `model` keeps what clients and the script
runtime need too. Seeds 1 to 16 gave the same digests before and after the move.

## Golden files

| Option | Verdict |
|---|---|
| Values written out in a test | Not built. There are some hundred variants, and whoever adds one would have to remember the test |
| Bytes that must decode and encode to themselves | Not enough. Two fields or variants of one shape can change places unnoticed |
| A schema traced by reflection | Not tried. `Story`, `Map` and `Schema` have encodings of their own, which depend on the value |
| **Bytes with their `Debug` text, found by a search** | Chosen |

The search mutates known encodings, and keeps each that decodes and shows a name that no earlier value had. It runs only under `GOLDEN=update`, so the test itself just reads files.
A rename changes the texts and no bytes, which the difference shows. An update never drops a stored value. The search is random, and nothing proves that it has reached every variant.

## What is still elsewhere

- The encodings of `Schema`, `Cells` and `Value` are in `model`, because clients read them. A compiled game's encoding is in `script`.
- The records of an edge's link are in `edge`, since they embed the clients' messages. A token's state is in `views`, and the handshake's `Hello` in `net`.
- The identity file, the log's manifest and the conversion of a format 2 folder's files are in `zonedb/disk`, because they are tied to file operations.
- Some rules exist only for states that earlier releases could reach, such as a second founding in a log, or a game that a publish would now refuse. They are behaviour, and stay with it.

## Review

Each of `1f32755`, `501c02f`, `23e19fe7` and `b9551da5` ran a world with 20,000 timers, leases, messages and rows that crossed borders, and was killed. All but the first also had ticks, requests, ordered messages and a backup.
This release opened the folders, and then met eight rounds of `kill -9` under calls, and a new node. We also restored each world from its old folders, its old backup and a new backup.
Every row, timer, message and answered call was there once. One row had had a tick twice in a period, which `501c02f` had done before the upgrade. Messages that `23e19fe7` and `b9551da5` had set aside also ran once and in order.
