# latch-4: While a gateway is down, its guests are disowned and play new characters

**Status:** partly fixed

**Class:** lost data

Found by an independent tester of sign-in (a model). The bug came with [a guest's homes](../homes-of-a-guest.md), and was never released.

## How it showed

A guest with 100 gold had played at a gateway's own URL, and the game then gave a public URL from `guest-url`. With that gateway down for 15 seconds, the player became a new guest and earned 7. Once the gateway was back, the player was the old guest, and the new one was out of reach.

## Cause

A gateway took the other gateways' URLs from the present map, which drops one that is down. With any `guest-url`, it took a home that it did not know for a stranger's, and said `disowned`, which the libraries take as final.

## Fix

- A gateway remembers the URL of every gateway that it has seen on the map, so the loss of one changes no answer. Such a URL counts as a home, but not as a place at which a guest may arrive, since a stranger may have it by now.
- A gateway says `disowned` only if the list has its own URL. Otherwise the operator relies on homes that are not listed, and an unknown one may be a gateway's. The guest is then refused as `Forbidden`, and nothing is lost. That also covers a gateway that was retired or that went down before this one started, and an old address that the operator has forgotten.

| Option | Why it lost |
|---|---|
| Count only listed URLs as homes | The answer would be stable, but every guest of a gateway's own URL would begin again |
| Never disown | A player who has got a guest through a relay would be kept out for good, whatever the operator does |
| Keep the URLs of past gateways in the map | This would close what is left. It needs a new form of the map, could not work before `finalize`, and lets the map grow with each new address. It was not tried |

## Cost

Behind a load balancer, a player who has got a guest through a stranger's relay ([sockets-12](sockets-12-relay-hands-out-a-guest.md)) is now refused, and no longer becomes a new guest. That lasts until the gateways' URLs are listed too, or the game's `mayReplaceGuest` agrees. For that reason the listing gateway of `travels.test.ts` now lists its own URL, with the same expected outcomes.
Each thread of a gateway keeps 32 characters for each URL that it has seen.

## What is left

A list may name some gateways and not others, which the manual now warns of. A listed gateway that has started while an unlisted one was down still disowns that one's guests. `a_list_of_only_some_gateways_disowns_no_guest_of_the_others` in `crates/server/src/gateway/sign_in/guests.rs` is expected to fail.

## Test

"a gateway that has gone costs none of its guests" in `clients/typescript/test/travels.test.ts`, which failed with servers that lack the fix, and `a_gateway_that_is_down_costs_none_of_its_guests` beside the test above. The finder's script holds, with SIGTERM and with SIGKILL.
