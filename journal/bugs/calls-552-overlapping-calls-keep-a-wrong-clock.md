# calls-552: A client that has met a clock far ahead is refused until that time comes

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). A gateway dates welcomes by the nodes' confirmed time, so its own clock reaches no client. A time that an operator accepts is outside the fault model.
In `crates/node/tests/node/clocks.rs`, see `only_a_confirmed_node_tells_gateways_the_time`, and the cluster test `a_gateway_s_own_clock_reaches_no_client`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

It was found by reading, and shown on the Rust client's core. A client leaves a gateway whose clock is an hour ahead while one call is unanswered. If each of its later calls is made before the one before it is answered,
all of them are refused with the code `Clock` for that hour, although every clock that it now meets is right (L1). If that first call ends as unknown, the later ones need not overlap. A new session is served at once.

## Cause

To keep their order under any clock (C5), [no call is born before an earlier one that may yet run](../call-records.md). Gateways refuse births that are far ahead, and each refused call has already passed its birth on to the next.
A gateway also refused the first call for its birth when that was sent again, even if it had run. The client then had to report it as unknown.

## Fix

Once a gateway has refused a birth, the three clients hold new calls back until every call with that birth has been answered. The next call is then born by the right clock. So only the calls of about one round trip are refused.
A gateway looks for the first answer of a call that may have been sent before, and refuses it for its birth only if it has none.

**What is left** is the limit that the guarantees have always stated: a session whose call with such a birth has ended as unknown is refused until that time comes. That includes a call that was lost with its connection before it had run.
An attempt at it may still be on its way, and could run after a call with an earlier birth (C5). An independent tester found that this is the usual case for a busy client: after such a clock was corrected, all eight TypeScript clients that made about 60 calls a second or more were in it, and none of four that made 2.
Only a new session helps, and that gives up the order with that call, so it is left to the program.

Two further fixes were considered and not built. A client could drop the wrong birth after a delay, since a late attempt does harm only once the row has forgotten the session, ten minutes later. C5 would then rest on a bound on delays, and it rests on none now.
Or each call could state the wrong birth beside its own, and the row keep the session until that time. Any client could then make a row keep its sessions for ever.

## Test

`a_wrong_clock_is_left_behind_by_calls_that_overlap` in `crates/client/tests/core.rs`, a scene in `clients/vectors.json` for the other two clients, and `a_resent_call_that_was_born_by_a_clock_far_ahead_gets_its_first_answer_or_else_is_refused` in the gateway's tests.
`a_wrong_clock_is_left_behind_after_a_call_has_ended_as_unknown`, in the first file, shows what is left, and is expected to fail.

## Cost

A call that is refused for its birth costs a small transaction, unless it came on its session's first connection.
