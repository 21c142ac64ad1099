# stress-4: A redirect cuts a slow client's frame, again and again, until its token expires

**Status:** fixed

## How it showed

An independent tester of gateways and edges under stress (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG, for the length of the retention.
- **Takes:** plain use, of gateways that take clients directly. A client with 100 kB/s teleports into a view of 1 MB in another gateway's region. It knows only its first gateway's address, as a page does by default, and that gateway already mirrors the destination.
- **Promises:** L1, as above. S4: "A client whose missed changes are within the retention gets just those, on any server."
- **Seen** with `4_redirect_cuts_a_slow_clients_frame.py`, on the TypeScript client. Two or three of its three clients had every connection cut after about 557 kB, and had not seen their teleports after 40 s, in 4 of 4.
  In one longer run a client was cut 11 times, and saw its teleport after 63 s, by a reset. With `--redirects off` it took 10 s, in 2 of 2. A client that knew both addresses was cut once, in 2 of 2.
- **Cause:** `Connection::serve` (`crates/gateway/src/connection/frames.rs`) calls `hand_over` in the turn that has made the frame, whatever its size. `Edge::hand_over` closes the session with a `Redirect` behind that frame.
  `Sockets::close_with` (`crates/server/src/sockets/writing.rs`) then allows `PATIENCE`, 5 s, however steadily the client reads. The client gets neither the frame nor the `Redirect`, and resumes from before the teleport.
- **Elsewhere** (by reading): every `Goodbye` behind a long frame is lost in the same way, and so is the `Redirect` of an edge that rebalances.
- **Fix:** renew a closing socket's deadline whenever it takes bytes. Or redirect a session only once its outbox is empty.

## Fix

A closing socket keeps getting another 5 s for as long as it has taken part of its backlog within the last 30 s, or waits for the transcoder. That covers every `Redirect` and `Goodbye` behind a long frame.

## Test

`a_closing_socket_is_kept_while_it_takes_its_last_frame_and_no_longer` in `crates/server/src/sockets/tests.rs`.

## Cost

A closed client that reads slowly keeps its socket and its last frames for longer. Those count against the thread's limit on memory, and such a socket is still the first to go when a new one needs its place.
