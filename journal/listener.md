# From a TCP accept to an open WebSocket

## The problem

One thread accepted sockets, made TLS handshakes, served pages and wrote frames. Three attacks needed no credential. A stream of
TLS key updates and empty records froze a gateway for 0.4 s. One ClientHello, replayed 830 times a second, put its players at a
p50 of 269 ms. 256 unread requests for a 20 MB file took 5.2 GB.

## The design

A listener with threads of its own does everything up to the WebSocket's HTTP request, and hands the socket to the worker with the fewest connections.
It has one thread for each worker, so that logins can use the idle time of every core. A worker takes no lock that those threads hold,
because a thread of low priority that is preempted while it holds a lock would stall frames.

| Resource | Rule |
|---|---|
| CPU, between handshakes and frames | The listener's threads run at nice 3, and begin the newest handshake first |
| CPU, between addresses | Each step of a connection waits for one of its address's turns, so addresses alternate however many connections each has |
| Handshakes and HTTP requests in progress | A newcomer always gets a place, and the address with the most places loses its oldest. Refusing the newcomer would let stalled sockets keep players out |
| Connections, and new ones a second | A limit and a token bucket for each address. Loopback and private addresses have no default limit, since they are load generators or balancers |
| TLS records without data | 64, and one more each second. rustls limits key updates and empty records too, but each kind resets the other's count |
| Files | They are streamed in chunks of 32 KiB |

## Which priority

`examples/sockets.rs --tls --sockets 1000 --core 29 --busy 0.85 --handshakes 4` pins a worker that wants 85% of a core to the same core as
the listener, while four clients make full handshakes without a pause. These are two runs each, by turns. The host was shared, at a load of about 65 on 32 cores,
so other programs took part of that core too. Only the comparison means anything, and the p99, which was 2 to 6 ms in every row, means nothing.

| The listener's priority | Its share of a contended core | The worker's turns start late by, p50 | A 62.5 ms tick took | Handshakes a second |
|---|--:|--:|--:|--:|
| No handshakes | | 0.09 to 0.10 ms | 89 to 95 ms | |
| Nice 0 | 50% | 1.8 to 1.9 ms | 155 to 162 ms | 860 to 920 |
| Nice 5, which was our first choice | 25% | 0.6 to 0.7 ms | 98 to 102 ms | 410 to 430 |
| Nice 8, our second choice | 14% | 0.12 ms | 89 to 91 ms | 270 to 280 |
| `SCHED_IDLE` | 0.3% | 0.10 ms | 77 to 81 ms | 140 to 170 |

Nice 8 is the highest priority at which a worker that needs 85% loses nothing. `SCHED_IDLE` would starve logins and `/health` behind a saturated
worker. In earlier runs, yielding the core before each step halved the handshakes, and a shorter time slice for the worker changed little.

A full handshake and its upgrade cost the listener about 280 µs with a P-256 certificate. By arithmetic, a core whose worker is 85% busy then admits 530 players a second, and
one that is 80% busy admits 700. The 3,750 a second of `login_wave.toml` need five to seven such cores. That workload was not run for this entry.

We first measured 680 to 800 µs and suspected our own code. The profile showed P-384 signatures: the benchmark's certificate had rcgen's default key.
rustls also picks P-384 for the key exchange whenever both sides have it, because it ranks that group as stronger. So the server offers only X25519 and P-256,
and our Rust client leads with X25519, as browsers do. A client that leads with P-384 pays one more round trip.

## Why it is now nice 3

Nice 8 assumed that a worker leaves 15% of its core idle. Under a real load it leaves none, so handshakes got 14% of a core, waited in a queue until their clients gave up,
and were then done for nobody. `storm.toml --tls` and `world.toml --tls --machines 10` both broke L1 in that way at `4c4cb2c`. Since `4c423d6` the listener runs at nice 3, which is a third of a contended core,
and begins the newest handshake first, because its client is the likeliest to be still waiting. We made both changes together, so we cannot say how much each does.

Neither workload has broken a promise since, in two runs each. Waves of logins are still slow, and they now delay frames: the slowest of 50,000 resumes took 12 s, and
players had a p99 of 699 ms during the wave of `login_wave.toml`. [edge-measurements.md](edge-measurements.md) has the runs.

## What the attacks cost now

One gateway of the test profile was pinned to one core, and one player made a call every 25 ms over TLS. The attacker was on loopback, so no limit for its address applied.
These are two runs of 4 s each, with the listener still at nice 5, on the shared host at a load of about 95. The gateway was otherwise idle.

| Attack | The player's calls, p50 / p90 / slowest, ms | Peak memory |
|---|---|--:|
| None | 1.9 / 2.4 to 3.7 / 13 | 28 MiB |
| Key updates and empty records, dialling again when closed, about 300 times a second | 1.8 to 2.2 / 5.1 to 6.9 / 27 | 28 MiB |
| One ClientHello, 830 times a second | 1.8 to 2.0 / 4.0 to 5.5 / 13 | 28 MiB |
| 256 unread requests for 20 MB | 2.0 to 2.1 / 4.2 to 5.7 / 34 | 62 MiB |

## Session tickets

A ticket's key is derived from a shared secret, the hour and a random salt, so edges resume each other's sessions without talking to each other. The price is that the keys are not
forward secret. TLS 1.3 makes a new key exchange when it resumes, so its recorded traffic stays safe. Someone who learns the secret can decrypt recorded TLS 1.2 sessions.

## Not covered

- A flood from many addresses competes with honest logins as an equal. It cannot take more than the listener's share from frames.
- A worker that is full drops its oldest socket that has not said hello, whatever the address.
- A TypeScript file under `--page` is read whole and stripped for each request, so its size counts 256 times at worst.

## Costs on the clients' port

TLS handshakes and plain HTTP run on threads of a lower priority, which get about a third of a core that frames also want, and all of an idle one.
In a storm of connections, when over 256 handshakes wait for each thread, clients that came in the last 5 s get only about three frames a second. Their answers are not held up, and they miss no change.

A login costs about 0.3 ms of CPU with an ECDSA P-256 key, over twice that with P-384, and nearly four times with RSA-2048.
Connection tracking takes 23% of the time that a frame takes on the wire, and `notrack` rules save over half of that. BBR costs about 7% more for each frame than CUBIC.
