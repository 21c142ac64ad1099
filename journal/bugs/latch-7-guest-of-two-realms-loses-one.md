# latch-7: A guest of two realms that share a signing secret loses the second's character when its library is upgraded

**Status:** fixed

**Class:** lost data

Found by an independent tester of sign-in (a model). The bug came with [a guest's homes](../homes-of-a-guest.md), and was never released.

## How it showed

With release 0.5, one credential had 100 gold in each of two worlds that share a signing secret. With the new library the player was a new guest in the second, or was refused there if neither world had `guest-url`.

## Cause

A guest without homes got the first list of URLs that it met as its only homes, as if it had never played elsewhere. The second realm knew none of those.

## Fix

All three libraries give such a guest the home `earlier` too, which stands for the places that nobody has recorded, and never drop it. Every world takes that home for its own. So the guest is never disowned, and goes to any URL for which a world that has its secret vouches. A relay's URL still gets no such word.
This gives up no protection. The check of a home keeps out a guest that a relay has handed out, and nobody knows who has handed out one of 0.5.

The same holds for one world whose game gives only the URL of the player's region.

Realms whose lists each had only their own URLs still gave a new player a guest in each, and the second was out of reach once the lists were joined. So no list now counts as complete unless [the operator says so](latch-4-stopped-gateway-disowns-its-guests.md).

## Cost

The credential's text has eight more characters. Two cases look exactly like a relay, and need all the URLs in `guest-url`, which is an upgrade step:

- A second realm or region behind a load balancer that is not listed refuses the guest as `Forbidden`.
- A guest that is new since the upgrade has no character in a second realm. That realm refuses it, or gives the player another guest if its list is said to be [complete](latch-4-stopped-gateway-disowns-its-guests.md).

## Test

The row "an address that shares its secret, once that guest has been proved" in `clients/typescript/test/travels.test.ts`, which failed with servers that lack the fix. The shared vectors `without_homes` and `earlier_homes`, a case in `clients/guests.json`, and `a_guest_with_earlier_homes_may_go_to_any_url_of_the_world_and_to_no_other` in `crates/server/src/gateway/sign_in/guests.rs`. The finder's script holds, with and without `guest-url`.
