# Clients on real links

The clients' limits were chosen on loopback. Scripts with Chromium and a delaying relay showed five faults. `crates/client/tests/vectors/real_links.rs` has the scenes, which all three clients replay.

## The limit on an attempt

An attempt had 2 s. TCP, TLS and the upgrade take three round trips, so a path of 700 ms never connected. Chromium also holds each new socket back by 1 to 5 s once 16 have failed,
and a socket that is given up counts as another failure, so it came back up to 45 s after an outage.

| Option, by reasoning | Why not, or why |
|---|---|
| 10 s for every attempt | A redirect to a frozen gateway would cost 10 s, and so would four dead addresses among many |
| Double the limit after each failed round | A round trip of 1.5 s needs three rounds and 18 s, and `connect()` gives up after 15 |
| **Double it at each timeout, also for the attempts under way** | The first round succeeds. The limit stops at 8 s, and falls to three handshakes after a success |

A round in which every socket hangs now lasts 12.5 s and not 4.5. It may start two more attempts, so its first 5 s try as many addresses as before.
The wait for the `Welcome` and the grace of a silent connection follow the handshake too.

## A hidden tab

Chromium runs timers once a minute in a hidden tab, but only from the fifth in a chain of timers that set one another. The driver had one such chain for its whole life, and took 55 s to reconnect.
Setting the timer anew at each socket event would mend a cut connection and not a silent one, which has no events. So a hidden tab's timer does its work in a `MessageChannel`'s handler, which ends the chain.
The project's tests check only that hop, since Chromium takes minutes to begin throttling.

## A stale JWT

The server could have answered `Expired` for a late JWT. But a cached JWT is also refused when its key has been withdrawn, and released JSON clients with a fixed JWT would have dialled for ever.
So the rule is the client's: with a token function, `Unauthorized` is final only once it has lasted a minute. Before the first `Welcome` that is 2 s, so that a wrong setting still fails `connect()` with its reason.

## A call behind a snapshot

A snapshot of 600 kB takes 75 s at 64 kbit/s. A call's answer waited behind it, and the client gave the call up after 60 s. The time between the pieces of one message no longer counts.
Restarting the limit at each piece was rejected, because a stream of large frames would then remove the limit.

## The ping

A prototype pinged whenever an answer took a round trip and 20 ms, which took the p99 at 3% loss from 322 to 171 ms. That rule pings on healthy links, where answers wait for a frame or an exchange,
and doubles the packets to a server that is overloaded. So a connection must first show TCP's timeout: one answer 200 ms slower than its quickest, after a prompt one. That allows 16 pings, and a second slow answer in a row withdraws them.
About one loss in seven then still waits for the timeout, by arithmetic, which is under 1% of calls at 3% loss. The libraries' gain was not measured, since the test machine's kernel has no `netem`.
A single slow answer with another cause, such as a failover, also allows the 16 pings, and they are spent only on answers that are later than any recent one.

## Review

The TypeScript client's `Attempts` and `LossProbe` were driven on virtual time.

- **The longer limit slowed the search of a long list.** With twelve addresses that hang, the seventh was dialled after 12.6 s and not 5.6, and the twelfth after 24.8 s and not 10.3. A round now has an attempt for each address, which gives 4.5 and 9.5 s.
  With up to four addresses that all hang, a client still dials nothing new for up to 8 s. Its sockets stay open meanwhile, and more of them would burden a server that has too many handshakes.
- **An uneven server kept renewing the pings.** With answers spread evenly over 20 to 300 ms, 15% of calls got one. A slow answer in spite of a ping, or two in a row, now stops them for 32 prompt answers.
  That leaves 0.05%, and 0.8% if one answer in twenty stalls. At 3% loss, 0.65% of the model's calls wait for TCP's timeout, where 0.39% did.
- **A stopping edge sent its clients away before another thread had closed its port.** On a shared port they could come back to it, as in 3 of 100 runs on a busy machine. The port is now closed first.
