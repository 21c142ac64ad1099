# What the clients got wrong

**The problem.** The simulator and the checker judge what a gateway sends. Nothing judged what an application is then told, and nothing changed an account, a world or the
speed of a link under a client. Using both clients as an application would found about twenty defects, which [earlier-bugs.md](earlier-bugs.md) lists. Two clients that agree can both be wrong:
the shared vectors passed throughout. The recorder now also checks, after every step, that what the Rust core told its observer adds up to the rows that it holds.

The options below were weighed by reasoning. Only the figures that say so were measured.

## A call that is sent again as another player

A call's identity includes its caller, so the same call from another caller is a new one, and no gateway can notice. The clients sent calls straight behind `Hello`.

| Option | Why not, or why |
|---|---|
| Always wait for `Welcome` | It adds a round trip to every hand-over between gateways |
| Name the expected caller in `Hello` | The binary encoding is positional, so it would break existing clients |
| Read `sub` from the JWT | A credential is opaque to clients, and they would have to repeat the gateway's hashing |
| **Wait only if the credential differs from the last one that was welcomed** | Chosen. A client that gets a new JWT for each connection pays the round trip, and no other does |

## One guest for each world

A storage key for each gateway address fails when two worlds take turns at one address, as they do under `zonedb dev`, or when a world's addresses change. A key for each
history needs a `Welcome` first, which makes a new guest and runs its `onConnect` on every visit. So the storage holds a list, and `connect` offers its entries in turn, the most
recently used first. The price is that a world is shown the credentials of others, as it already was shown the one. The old key is read too, and never replaced.

## Tokens that are larger than a message

A token repeats every subscription's arguments, up to 4 MiB, and a `Hello` was limited to 128 KiB. Leaving out a token that is too large would break S4 and S6. A limit on a
connection's arguments together would refuse queries that work. So `Hello` has its own limit of 8 MiB, which also mends clients that already exist. It is decoded before its sender
is known, so in binary its lists are bounded, and in JSON only the token may be large. Its bytes count towards the gateway's bound on all sockets' memory.

## Slow links

At 64 kbit/s a piece of 16 KiB takes 2.0 s, and a client gives up after 1.5 s. A longer limit would delay every failover. Pieces are now 4 KiB, which takes 0.5 s, and a TLS record is
1,400 bytes. The Rust client listens to bytes and so seemed safe, but under TLS it hears only whole records, and it failed in the same way.

Two more were found by testing the other direction at 64 kbit/s. A client's pong waited behind a call of 60 KB, so the gateway stopped its heartbeats and the client gave up.
And a token of 56 KB took 7 s to send, where the client allowed 2 s and the gateway 5 s. Now any bytes count as a sign of life, and both ends wait longer for a long `Hello`.
The client's wait doubles with each failure and does not start at its full length, or a large token would keep it with a dead gateway for minutes.

## Five tabs of one guest

A gateway closes a player's oldest connection, because the others may be dead without its knowing ([client-sockets.md](client-sockets.md)). If every evicted client stopped, four dead
connections would stop a live tab. If none does, five live ones evict each other for ever. So a client comes back once, and stops when it is evicted again within a minute.
A new error code would have been clearer, but existing binary clients take an unknown code for a malformed message.

## Left as it is

- A Rust callback that panics stops its client for good, and now says so. The TypeScript client reports a listener's exception and carries on.
- A token that is restored under other subscription ids is discarded, though the queries may be the same in another order. Renumbering would need an id for the application apart from the one on the wire.
