# brink-5: Hand-overs gather a crowd on one gateway, which refuses its calls while the others have room

**Status:** partly fixed

**Class:** other broken promise

An independent tester of heavy load (a model) found it. When 4,200 players teleported to one square, their gateways handed them all to its owner, and 40% of their calls failed.

## Cause and fix

No sender asked whether the receiver was late. Each gateway thread now tells its edges whether it is prompt, late or full, and each edge tells its gateways which others are not prompt. A gateway keeps a client that it is serving while the one where that belongs is later than itself.
A client that has had no result yet goes all the same, or each prompt gateway would mirror the world in a wave of logins. So do the clients of a gateway that fails, stops or has lost all its zones.

The finder's patch decided at the edge, with no new record. That costs a resume at the sender for each refused move, and the client then stays for 12 s, even once the directory has split the zone.

The fix adds two records, so it works only from cluster version 4 on. A prompt gateway mirrors the zones of the clients that it keeps.

## Tests

`a_client_stays_until_the_gateway_where_it_belongs_is_as_prompt_as_its_own` in the gateway's tests shows the bug with `Bug::HandOverToLateGateways` planted. Its neighbours, and the edge's tests, cover the exceptions.

**The fix has not been seen to work on real processes.** The finder's script was cut off by a time limit in all six runs, with and without the fix. The finder also saw a second cause, in a crowd that only teleports within its square, which is untraced and has no test.

With the fix and [the writer's limit](../charging-callers.md), the script has since run once to its end, on 12 cores of a busy machine. It failed: 26% of the crowd's calls were refused, and the three gateways had 1,596, 1,700 and 2,498 clients and were 77, 91 and 98% busy. So the crowd is spread better than it was, but its calls still fail.
