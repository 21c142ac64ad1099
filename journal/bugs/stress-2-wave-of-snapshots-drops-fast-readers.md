# stress-2: Players who read at full speed are dropped as slow (edges-13 is back)

**Status:** open

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE.
- **Takes:** plain use. It is the scene of edges-13, with clients that ask for compression, as the libraries do.
- **Promise:** L4: "A client of a healthy edge ... keeps its connection". `docs/limits.md` has the 512 MiB only for "Unsent bytes of slow clients".
- **Seen** with `2_wave_of_snapshots_drops_fast_readers.py`. A publish redefines a query of 3 MB that 400 players watch. From 209 to 214 lost their connections, in 3 of 3. With `--login` and no publish it was 224, in one run.
  The edge logged "dropping a slow client" for each, though no socket ever had over 140 KiB unread. Without compression nobody was dropped, in 4 of 4.
- **Cause:** the fix of edges-13 holds snapshots back only while they wait at the gateway. The edge acknowledges chunks as they come, and keeps each whole frame in an outbox until it has been compressed.
  `Sockets::check` (`crates/server/src/sockets/mod.rs`) counts those frames, and `shed_memory` drops their clients. `Edge::set_frame_backlog` is told only of short frames.
- **Elsewhere** (by reading): JSON clients, whose frames are transcoded more slowly still.
- **Fix:** withhold the acknowledgement of chunks, or report the channel as laden, while many bytes wait for the transcoder and not for a socket. Shed only clients whose sockets have blocked.

## Test

`testing/known-bugs/stress/2_wave_of_snapshots_drops_fast_readers.py` is expected to fail.
