# Storms of connections, and edges that come back

**Problem.** 50,000 clients took 11 s to resume over TLS, and `storm_tls.toml` allows 3. Two thirds of an edge's core went on frames for those who were back, and two sockets in three were wasted by racing.
An edge that had been restarted stayed empty.

All runs below had 11,100 clients on two edge cores, on a machine whose load was 80 to 110. They show where time goes, and nothing about the bound. [The runs at full size](#at-full-size) came later.

## Slowing the frames

The pause that was chosen here has since been [removed](cheap-arrivals.md#two-changes).

| Option | Verdict |
|---|---|
| Raise the listener's priority | An earlier prototype starved the worker, and the median got worse |
| Shrink the edge's window, or limit its writes | It also holds up the first frame of each client that resumes. And anyone who floods the port could slow every player |
| **Withhold a newcomer's credit for 280 ms after each short frame** | Chosen. It needs no new record, spares the gateways the same frames, and never touches a client that has been connected for 5 s |

A queue of handshakes alone is no storm, because idle sockets can fake one for nothing. Clients must also be saying hello.

In one pair of runs the worker's share of the edge fell from 47% to 42%, and the frames from 27,000 to 17,000 a second. The median resume went from 7.0 to 6.5 s, while the machine's load rose from 82 to 113.
Both runs were so starved that they broke L1, and in both about 10,000 connections or more were given up as silent. That was not traced. It doubles a storm, so it is the first thing to look for on an idle machine.

## Racing

Those runs dialled 4.4 and 5.9 sockets for each client. Cryptography was 11% of the listener's time, and the kernel 63%, so the sockets themselves are the cost.
A browser cannot tell a dark address from a busy one. But a client knows whether its connection went silent, which suggests dark addresses, or was closed. In the second case its first attempt now has 500 ms, where it had 250.
If waits are spread evenly over 1.5 s, that makes 1.7 sockets a client instead of 2.3, by arithmetic. It costs 250 ms when a connection closes and the next address is dark. A storm that follows silence races as before.

Two sockets in place of four were rejected, since a client could then wait 2 s whenever a third of the edges is dark.

## Rebalancing

A busy edge learns the others' loads from a gateway, and sends a `Goodbye` with a `Redirect` behind it. Released clients already treat that pair as a move, and tell the application nothing.

- **A `Goodbye` alone** lets the client choose. Among nine edges only one move in eight would reach the empty one, and clients avoid an address that has failed for a minute.
- **Any URL that an edge reports** was the first design. But whoever took over one edge could then draw other edges' clients, with their credentials, to a host of their own. It would also have weakened L4 for every operator.
  So an edge redirects only to the URLs of its own `--rebalance-to`, and without that flag nothing moves.
- **Judging arrivals by the next report** would back off wrongly whenever that report was older than the clients' handshakes. An edge now waits up to 3 s.

One run of 1,500 players on two edges, before that last fix, moved 97 clients in the 17 s after an edge's return, with no reset and no disconnection reported.
That edge was overloaded, so few of its clients were without an unanswered call, and only those are moved. The simulator pauses newcomers in some seeds, but has too few clients to rebalance.

## Review

An edge was kept busy with pings while 400 TypeScript clients, some of them guests, made about 24,000 calls, and five in C# watched. It moved 130 clients, and no library reported anything.
In two more runs the other edge was killed or paused once the moves had begun. Its clients came back, and the moves stopped at 34. Every call ran once in all three, and the slowest took 1.04 s.
The cluster test `edges::rebalancing` now repeats the first run with Rust clients.

## At full size

`storm_tls.toml` ran three times by turns on 32 cores, before the engine read changes in place. **It misses five of its nine bounds, and three runs of the six broke L1.** Two of those broke S5 too, since the clients never caught up.

| | Exit | Resume p50, s | Slowest resume, s | Calls that failed | View p99 from 18 to 27 s, in s |
|---|---|---|---|---|---|
| `9030ddac` | 3, 1, 1 | 3.5, 3.1, 2.8 | unfinished, 31, 23 | 23%, 21%, 14% | 3.3, 1.7, 1.0 |
| Newcomers stay paused while resumes are estimated to queue | 3, 1, 3 | 3.4, 3.2, 3.1 | unfinished, 28, unfinished | 28%, 21%, 24% | 8.2, 6.5, 7.3 |

**Handshakes are not the main limit.** The nine edges were 57% busy, and the four gateways were saturated throughout. Clients dialled 1.3 to 1.5 sockets for each resume, and gave no connection up as silent.
In a smaller run on a starved host, an edge finished 4,600 handshakes in 3.5 s, and the slowest resume took 11 s. `Window::fill` was a fifth of that gateway.

We expected a longer pause to leave the gateways more time for those who were behind. It lost, and was removed: see the commit "Count a backlog of resumes as a storm".
Our guess is that a paused client gets its frame outside its lane, where it shares nothing. If so, the pause during handshakes costs the gateways time too, and should be tried without.

## The thresholds of rebalancing

- An edge moves clients only while it is at least 70% busy, and another has a quarter less of both work and clients, and at least 100 fewer clients for each thread.
- Each thread begins with 4 clients a second, and doubles that up to 128 while they arrive. If they do not, it waits for 10 s, and twice as long each further time.
