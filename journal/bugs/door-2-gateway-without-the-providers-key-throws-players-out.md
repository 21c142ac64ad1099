# door-2: A gateway that lacks the provider's keys is ready, is given a region, and ends its players' connections

**Status:** fixed

## How it showed

An independent tester of access (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE (a region's players are thrown out for as long as it lasts). Script: `2_gateway_without_the_providers_key_throws_players_out.py`.
- **It takes:** one ordinary fault: the sign-in provider does not answer while one gateway is restarted.
- **Promise:** "L4. A client of a healthy edge ... keeps its connection whichever gateways or nodes fail, as long as some gateway is usable" (`docs/guarantees.md`). None of its exceptions applies: only one gateway turns the client away.
- **Seen:** two gateways behind an edge, and 16 players with JWTs that are good for an hour. While one gateway is stopped, the other serves all 16. When it is back, its `/ready` is 200, and the players of its region are closed with `Unavailable`, "the gateway is fetching the provider's keys".
  That was 6, 9 and 7 players, and 44 of their 66 new connections were closed within 8 s too. 3 of 3 runs. The control, in which the provider stays up, holds.
- **Cause:** `Driver::on_hello` in `crates/server/src/gateway/driver.rs` sends every error of `SignIn::admit` as a `Goodbye`, also `Unavailable`. `Session::on_gateway` in `crates/edge/src/session/mod.rs` closes the client at any `Goodbye`, and tries another gateway only after a hand-over.
  Readiness (`Driver::check`, `Gateway::is_ready`) does not ask whether the key set has ever been fetched. So a rolling restart that waits for `/ready` would go on to the last gateway that has the keys.
- **Elsewhere:** by reading, the same `Goodbye` ends a moved player whose JWT has a new key that the next gateway has yet to fetch, and a guest while `may_lack_secret` is set.
  In one run with the provider up and the restarted gateway's clock two hours ahead, 9 of 16 players were closed with `Expired`. `docs/operating/deploy.md` warns of such a clock, but L4 has no exception for it.
- **Fix:** hand the client back to its edge when the error is `Unavailable`, as `Gateway::turn_away` does. Report a gateway that has never fetched its key set as not ready, and give it no region.

## Fix

A sign-in that fails as `Unavailable` is handed back to its edge, which tries the other gateways. A gateway that takes no guests also fails `/ready` until it has fetched the keys once, so a rolling restart stops there. One that takes guests stays ready, since it can serve those.

The simulator's seed 905300144 (`--focus moves`, at ff2859ff) had another cause. An edge took its clients off a slow gateway, and the other lacked the newest game. The slow one counted as unusable until its new channel had answered, so the clients were closed. It now stays usable.

## Test

`a_gateway_that_lacks_the_providers_keys_is_not_ready_and_leaves_its_players_to_others` in `crates/zonedb/tests/cluster/front_door/sign_in.rs`, and `a_client_goes_back_to_the_slow_gateway_that_it_has_just_left_if_the_other_turns_it_away` in `crates/edge/src/edge/tests/grey.rs`.

## Cost

Such a gateway still has a region, so that region's players are offered to it now and then, and come back. A token with an unknown key is offered to every gateway before its client is told to try again.
