# latch-4: While a gateway is down, its guests are disowned and play new characters

**Status:** fixed

**Class:** lost data

Found by an independent tester of sign-in (a model). The bug came with [a guest's homes](../homes-of-a-guest.md), and was never released.

## How it showed

A guest with 100 gold had played at a gateway's own URL, and the game then gave a public URL from `guest-url`. With that gateway down for 15 seconds, the player became a new guest and earned 7. Once the gateway was back, the player was the old guest, and the new one was out of reach.

## Cause

A gateway took the other gateways' URLs from the present map, which drops one that is down. With any `guest-url`, it took a home that it did not know for a stranger's, and said `disowned`, which the libraries take as final.

## Fix

- A gateway remembers the URL of every gateway that it has seen on the map, so the loss of one changes no answer. Such a URL counts as a home, but not as a place at which a guest may arrive, since a stranger may have it by now.
- A gateway says `disowned` only with `--guest-url-is-complete`. Otherwise an unknown home may be a gateway's. The guest is then refused as `Forbidden`, and nothing is lost. That also covers a gateway that was retired or that went down before this one started, and an old address that the operator has forgotten.

| Option | Why it lost |
|---|---|
| Count only listed URLs as homes | The answer would be stable, but every guest of a gateway's own URL would begin again |
| Never disown | A player who has got a guest through a relay would be kept out for good, whatever the operator does |
| Take a list for complete if it has the gateway's own URL | This was the first fix. A list with only some gateways, or only [one realm](latch-7-guest-of-two-realms-loses-one.md), still disowned guests. A gateway sees exactly the same in those cases as when a relay has handed the guest out |
| Keep the URLs of past gateways in the map | It needs a new form of the map, and does nothing for realms or a forgotten address. It was not tried |
| Sign into a new credential the URL at which it was asked for | A relay would ask as a library of 0.5 does, which names none. It was not tried |

## Cost

A player who has got a guest through a stranger's relay ([sockets-12](sockets-12-relay-hands-out-a-guest.md)) is now refused, and no longer becomes a new guest. That lasts until the operator gives the flag, or the game's `mayReplaceGuest` agrees. The listing gateway of `travels.test.ts` has the flag, with the same expected outcomes, and the table runs once more without it.
Each thread of a gateway keeps 32 characters for each URL that it has seen.

## Test

"a gateway that has gone costs none of its guests" in `clients/typescript/test/travels.test.ts`, which failed with servers that lack the fix, and so did the table's run "with a list that may lack some". Also `a_gateway_that_is_down_costs_none_of_its_guests` and `only_the_operators_word_disowns_a_guest` in `crates/server/src/gateway/sign_in/guests.rs`. The last replaces two tests that were expected to fail, and that demanded a verdict which does not depend on what the gateway happens to know. It demands instead that no such verdict costs a character. The finder's script holds, with SIGTERM and with SIGKILL.
