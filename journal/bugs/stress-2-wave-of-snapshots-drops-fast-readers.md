# stress-2: Players who read at full speed are dropped as slow (edges-13 is back)

**Status:** fixed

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

## Fix

An edge's thread tells its gateways while over 128 MiB wait for its transcoder and not for a socket. They then hold snapshots and long drafts back, as they do for [edges-13](edges-13-a-publish-that-redefines-a-query-closes-most.md).

Withholding acknowledgements would have needed no new record, but it closes the windows of all the thread's other clients too.

## Test

`frames_that_wait_for_an_edges_transcoder_hold_up_long_frames_at_its_gateways` in `crates/edge/src/edge/tests/recovery.rs`.

## Cost

Edges and gateways have two more records, so the fix takes effect only at `finalize`. While a thread is that far behind, all its clients' new snapshots wait, compressed or not.
