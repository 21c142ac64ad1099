# reed-8: During a publish, a valid call is recorded as rejected by the game

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of the clients and connectors (a model).

**How it showed:** A service sent `{ "item": "sword" }` over HTTP while a publish turned that parameter from a string into an enum. Some calls got 422, and so did their repeats. A call that the publish removed or gave a role was rejected in the same way.

**Cause:** A node held a call that did not fit only if the node was behind, and did not look at roles. A gateway that heard of a publish stamped its calls under way with the new version, and did not check them again.

**Fix:** Whenever the two versions differ and the name, arguments or roles do not fit, the node declines the call and records nothing. The gateway checks each call under way against its new game, and turns one that does not fit into an inquiry, so it gets its first answer or a refusal. Over HTTP, arguments that were packed for the earlier game give 503, since the same body may fit the new one.

**Cost:** One check of the arguments for each attempt while the versions differ. There is no new message. A socket's call, also in JSON, is refused for its arguments as an older client's would be, and is not packed again. A gateway of release 0.5 still sends such a call again unchecked, so the rejection is possible until the gateways are upgraded. As with any inquiry, an attempt that the network holds back until a further publish has made it fit again is not fenced.

**Test:** `a_call_that_only_its_gateways_game_takes_is_given_no_outcome` in `crates/shard/tests/shard/publishing.rs`, `a_call_under_way_that_the_new_game_does_not_take_is_refused_unless_it_has_run` in `crates/gateway/tests/gateway/publishing.rs`, and `a_body_that_fits_both_games_is_never_turned_down_during_a_publish` in `crates/zonedb/tests/cluster/http_calls.rs`. Each test named here was seen to fail without the fix. The finder's script holds unchanged.
