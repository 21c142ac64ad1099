# Connections between servers

**The problem.** A server has one processor, and may send and receive 100,000 messages a second. It must notice a peer that lost
power, without heartbeats on thousands of idle connections. And a cluster must be safe on a shared network with no more
to set up than one secret.

## No task for each connection

The usual shape is a reading and a writing task for each connection, with channels to the core: an allocation and a
channel operation for each message, each way. We did not build it. The core's own task encodes into a link's buffer, writes once
for each peer at the end of its turn, and decodes from the buffer that it read. Each link has a waker that puts it on a list, so a
turn costs nothing for a quiet link.

`cargo run --release -p zonedb-net --example echo`: both ends on one thread, 100-byte messages, one run on a busy 32-core machine.

| Messages to a write | Messages a second, sent and received | With TLS |
|---|---|---|
| 1 | 103,000 | 108,000 |
| 10 | 1,070,000 | 780,000 |
| 100 | 4,990,000 | 3,070,000 |
| 1,000 | 8,520,000 | 4,160,000 |

A write and its read cost about 10 µs, and a message about 0.1 µs. So count writes, not messages. TLS adds about 0.1 µs a message,
which is why it is on for every connection that leaves the machine.

## Silence

TCP gives a dead peer a quarter of an hour, and its timeouts say nothing of a frozen process whose kernel still answers. So whoever
receives and has nothing to say sends an empty frame, and a link that has spoken and heard nothing for twelve checks, about three seconds, is
dropped and dialled afresh. Checks are counted and not timed, so a process that was paused does not blame its peers. Failover does not wait
for this: the cores keep their own, shorter, watch.

## TLS without certificates

An authority and a certificate for each node are what operators get wrong, and they would still need the secret. A node makes up a
certificate that nobody checks. Both ends then prove the secret by an HMAC that covers a key exported from the TLS session, so someone in the
middle cannot pass a proof on. The price: whoever can pose as a node gets one proof to guess the secret against, so a secret must have 16
characters or more. Every server knows it, and can claim any node's id. It cannot be changed without stopping the cluster.
