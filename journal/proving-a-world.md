# A world proves itself before it gets a guest's credential

A proof alone no longer suffices at a new address: see [a guest's homes](homes-of-a-guest.md).

## The problem

A guest's credential is a bearer token that never expires. The TypeScript and C# clients kept one for each world in one storage, and offered each in turn to any server. The Rust client sent whatever it was given.
A script that joined a second world with the same storage saw the first world's credential in the second's socket. The only protection was a sentence in two READMEs.

A guest must also survive a change of its world's address, and guests that are already stored carry no note of where they came from.

## Options

| Option | Against |
|---|---|
| Store each credential under its address | A new address loses every guest, and a new world at an old address gets them. Stored guests have no address |
| The server announces an id of its world | The id is public, so any server can announce it. Stored guests have none |
| The client sends a hash of its credential and the time | The other world can replay that at the first one, and a connection may last for days |
| The world signs with a private key | Stored guests have no public key, and three clients would need signature code |
| **The server proves that it knows the credential** | Chosen. It costs a round trip, and a relay passes |

The signature in a credential is already a secret that only the guest and its world know, and a gateway can compute it from the guest's key. So stored guests need no conversion, and the storage's format is unchanged.

## How it is carried

An edge has no secrets, so a gateway must answer. The challenge is therefore a `Hello`, and takes that message's way through the edge, with its limits and its failover. The answer is a `Goodbye` with a new code, after which the edge's core has forgotten the client and only the socket stays.
A separate socket for the challenge would have needed no change at the edge, but doubles the TLS handshakes in a storm, and lets another server answer the second socket.

The proof is checked in each client's core on every connection, and not once in `connect`. A running client whose address is taken over by another world would otherwise send its credential at the next reconnect.
A redirect gets no exemption, since a server can redirect a client before it has proved anything.

A failed proof does not decide that this is another world. A gateway that is a step behind in a rotation also fails it, and a new guest would then hide the old one. The client sends its credential without the signature, and [the world's record](signing-record.md) gives the verdict as before.

The nonce is the session, which is random already. The TypeScript client has its own SHA-256, because its core is synchronous and pages on plain HTTP have no `crypto.subtle`.

## What no default can prevent

Suppose that a client dials a new URL, and whatever is there forwards its bytes to the real world. That may be the world's new load balancer, or a stranger who reads along. The client and the world see the same bytes in [both histories](bugs/lock-1-relay-gets-a-guests-credential.md).
Only the operator knows which URLs are its own. So the proof covers the dialled URL, and a world with `--guest-url` answers only for those. Taking the names from the TLS certificate was considered, but a balancer that encrypts again shows clients another certificate, and their guests would be locked out.

## Cost

Each connection of a returning guest takes one more round trip, and the gateway one HMAC and one hash for each signing secret. A move between gateways behind an edge is not a new connection. Players with a JWT pay nothing.
