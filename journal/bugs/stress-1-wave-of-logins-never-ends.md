# stress-1: A wave of logins with compressed snapshots does not end

**Status:** fixed

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG.
- **Takes:** plain use. Some thousands of players come to one edge thread at once, each for a snapshot of 130 kB. They read at full speed, and nothing changes in the world.
- **Promises:** PR2, `docs/protocol.md`: "A server sends something at least every 450 ms, if only a `Heartbeat`." L1, `docs/guarantees.md`: "When faults and overload end, every move completes and every client catches up."
- **Seen** with `1_wave_of_logins_never_ends.py`. Clients get the first slice of their snapshot and then nothing for seconds. They dial again, as the protocol tells them to, and the edge begins their snapshots again. A bystander on the same edge never waited over 0.6 s for a heartbeat.

  | Run | Result |
  |---|---|
  | As it is, 6,000 players | Only 8 to 28 had a snapshot after 60 s, in 3 of 3 |
  | `--control`, without compression | All had theirs in 2 to 6 s, in 3 of 3 |
  | `--fewer`, 3,500 players | 9 had a snapshot after 60 s and 52,311 connections, in one run |
  | `--fewer --patient`, who never dial again | All had theirs in 10 s, after 8,556 silences of over 1.5 s, in one run |

  So the work takes 10 s, and the silence makes it endless. The script dials again without the protocol's wait of up to 100 ms, but the bench's bots, which connect as the libraries do, fare no better.
  `zonedb-bench wave.toml --no-pin --cold` exited with 3 in its one run: 5,170 of 6,000 bots "never got its snapshot" in 42 s, and 10,770 connections ended as silent.
- **Cause:** `Sockets::flush` (`crates/server/src/sockets/writing.rs`) gives one connection of `to_transcode` one further slice of 32 KiB, in turns. So the time between a client's slices grows with the number of waiting clients, and nobody finishes early.
  Each new frame's first slice goes ahead of that queue, so clients who dial again take most of the compressor. Meanwhile the outbox counts as blocked, and `Edge::scan_clients` sends a blocked session no heartbeat. Nothing tells the gateway to wait.
- **Elsewhere** (by reading): a gateway's own edge, and JSON frames of over 8 KiB, which use the same queue. A mass reset or a publish that redefines a query should start it too.
- **Fix:** finish begun frames first, a few at a time, as `crates/node/src/backfill.rs` does. Keep the others wholly unbegun, so that heartbeats and answers can pass them. And hold back the gateways' long frames while the queue is long, as for stress-2.

## Fix

Only two long frames of each class of size are begun at once, and those take turns. The others wait in line, wholly unbegun, so heartbeats can pass them. Each class is four times as large as the last, so a small snapshot does not wait for huge ones, and neither starves.

## Test

`few_long_frames_are_begun_at_once_and_the_clients_of_the_others_get_heartbeats` in `crates/server/src/sockets/tests.rs`.

## Cost

A client's answers still wait behind its own frame while that is in line.
