# checks-3: An edge sent a new client away beside a usable gateway

**Status:** fixed

## How it showed

In a simulated run, a gateway turned a new client away because it lacked the newest game, which it got 0.1 s later. The client waited 1.5 s at another gateway, and its edge then closed the connection (L4).

## Cause

`pick_again` took only clients that had been welcomed back to a gateway that had turned them away.

## Fix

A client that has not been welcomed goes back too, to a gateway that welcomes at once. One that needs the player's own shard is not asked twice, since the client's refusals would wait for that (C8).

## Test

`a_new_client_goes_back_to_a_gateway_that_has_turned_it_away_if_that_one_welcomes_at_once`.

## Cost

None.

## Review

An independent review read the fix, and ran 240 new seeds with kicks or a stopped shared shard, which passed. A new client is still sent away if the only gateway that was asked over a second ago needs its shard. `docs/guarantees.md` now says so.
