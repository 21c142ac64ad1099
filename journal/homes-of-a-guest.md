# A guest is kept with its homes

## The problem

[A proof](proving-a-world.md) shows which world answers at an address, but not who stands in between. Four bugs came from that: a relay got a stored credential ([lock-1](bugs/lock-1-relay-gets-a-guests-credential.md), [trails-7](bugs/trails-7-guest-url-covers-neighbours.md)), or handed out one that it knew ([sockets-12](bugs/sockets-12-relay-hands-out-a-guest.md), [sockets-4](bugs/sockets-4-another-world-replaces-a-guest.md)). The only remedy was a setting, which itself stopped guests at a redirect ([trails-8](bugs/trails-8-rebalancing-stops-guests.md)).

## The rule

A client keeps a credential with the URLs of the application's list whenever it was welcomed. If the present list has one of those, a proof is enough. Otherwise the world must also prove that the present URL and one of the homes are both its own.

| Choice | What lost, and why |
|---|---|
| Only the application's URLs become homes | With redirects' targets too, a stranger could hand out a guest, and then redirect it to the real world |
| The world vouches for the home as well as for the new URL | With the new URL alone, it would vouch for a guest that a relay had handed out |
| The client asks about its own homes, as hashes | A list of the world's URLs in each answer would grow with the gateways, and show their private addresses. Plain homes would tell a stranger where to forward to |
| The homes are part of the credential's text | In a field of their own, a Rust program or a game that keeps `credential` itself would have stayed open |
| The stored text has each credential alone, and then again with its homes | A new format would make a tab that still has 0.5 begin a new guest. The second word has no dot after the signature, so 0.5 takes it for another credential and never sends it |
| A credential's homes are not shared by its key | A stranger learns the key from the challenge, and can issue it too. Only the credentials that an earlier library stored for one key get their homes together, or the older would stay open to relays |

## When the world does not vouch

A moved world and a relay's guest look alike to a world that has no `guest-url`.

| Default | Against |
|---|---|
| A new guest, with a warning | After a plain change of address every player starts again, and loses that progress once the operator lists the old URL |
| **Refuse, and say what to list** | Chosen, since nothing is lost. A stranger who has handed a new player one of the world's guests keeps that player out until the operator gives a complete `guest-url` |

With a `guest-url` that [the operator calls complete](bugs/latch-4-stopped-gateway-disowns-its-guests.md), the world's word is final, and the player becomes a new guest with a warning. So does one whose home now has another world, as after each new `zonedb dev`. `mayReplaceGuest` lets a game ask its player in both cases. The refused guest always stays stored, and is tried first.

A certificate of the home, signed when the guest is issued, would let a guest follow a world without any setting. But a gateway behind a load balancer does not know the URL that it would have to sign.

## Earlier libraries

The TypeScript and C# libraries of `b3fac761` and `5362233a` each stored guests of two worlds. The new libraries then came back as those guests, and refused a relay. The old ones did the same with the storage that the new had written, apart from refusing. That held with servers of this change and of `5362233a`.

## Cost

A connection takes no more round trips. A gateway hashes each listed URL for a challenge, and each gateway's URL for a new map.
