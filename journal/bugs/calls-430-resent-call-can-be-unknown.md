# calls-430: A call that has run is answered `unknown` if its zone is stopped when its client sends it again, or its exchange takes over 30 s

**Status:** partly fixed

## How it showed

Reading C5 against the protocol, as exception W7 of the audit's list. C5 says that a call which is sent again gets its first answer. If the zone is stopped or overloaded when a client does so, the attempt is refused, and the client reports *unknown*.
A gateway also waits only 10 s for a call that may have run, and 30 s for an exchange. No call runs twice.

## Cause

Only the row's zone has the first answer, and a gateway answers every attempt within a bounded time.

## Fix

Three other causes are fixed: [calls-5](calls-5-committed-calls-lose-their-first-answers-once-a.md), [calls-6](calls-6-after-a-publish-that-changes-a-calls-parameters.md) and [calls-400](calls-400-resent-call-is-unknown-after-one-refusal.md).

The fix of calls-400 does not carry over to a client's own attempts. A client does not say that it is sending a call again, and C8 says that a first attempt is refused within two seconds while its zone is stopped.
Waiting without limit would let one unanswered call hold back a client's later ones, also to healthy zones (L3). So the rest needs a new message in the client protocol, with which a client asks for an outcome later. It has not been built.

One attempt had the gateway treat every call of a session's later connections as one that may have run, and wait ten minutes for an exchange. Both tests then passed, but it was not kept:

- A new call to a stopped zone would end *unknown* after 10 s on such a connection, where C8 has it refused within 2 s. Going by when a call was first sent would spare most new calls, but C8 holds for each attempt, and a stop of over 10 s would still end as *unknown*.
- A client that makes 30 calls a second holds back its calls to a row once one of them has been unanswered for 34 s. So the longer wait would stop a player in a healthy zone (L3).

A later reading considered having the gateway inquire after a refused call only if that was born before its connection began. It was not built then, because a birth does not show that a call has been sent before.
A client may send new calls ahead of the `Welcome`, and dates them by its last connection's clock. Such a call would end *unknown* where C8 has it refused. A gateway would also take up inquiries, which it does not refuse for load, just when all clients reconnect.

## The fix by births

A gateway now treats a call as one that may have run if it was born before its connection, comes ahead of all newer calls, and its session has had another connection (`crates/gateway/src/router/resends.rs`). It is tried like any other.
Where that would end in a refusal, an inquiry may look for its first answer.

A mark in the protocol would be exact, but would do nothing for the clients of release 0.5. Nor would it lift C8, which holds for each attempt at a call that was made during a stop. So:

| Refusal | The inquiry |
|---|---|
| For a stopped zone | Takes up to ten seconds, and is made only if the call's attempts have found no writer of a shard, and both that shard and the row itself have been answered for since a second before the birth |
| For load, by a node or by the gateway | Ends in that refusal if it has found nothing 1.5 s after the connection began, since the zone may be stopped too |
| For want of a `Welcome` | Is not made, since no attempt has shown where the row is |

The first rule was wider, and broke C8. It took a key's home for its row's shard ([tenon-1](tenon-1-new-call-to-a-stopped-zone-is-never-refused.md)), and the lack of any sign of a stop for a running zone ([tenon-2](tenon-2-call-made-in-a-stop-is-unknown.md)). It also let inquiries take a client's whole allowance ([tenon-4](tenon-4-inquiries-take-the-whole-allowance.md)).

At first each call had an inquiry of its own. The simulator counted ten times as many as edges make, and each would have asked a stopped zone 25 times a second. So a client's inquiries to one row now go one at a time, and one that finds nothing settles all later calls.

## What is left

- A call to a stopped zone is refused, which its client reports as *unknown*, by every gateway thread that has had no answer for its row since a second before its birth. That is the usual case after a gateway has failed. So is a call whose `Welcome` waits for a stopped zone, and one that comes just as a gateway gives up a connection which nobody confirms.
- An overload that lasts 1.5 s into the new connection, a stop that outlasts the inquiry, and an exchange of over 30 s end as *unknown*.
- Calls beyond the first 1,024, or beyond half of the connection's allowance of unanswered calls or bytes, are not looked for.

## Test

In `crates/gateway/tests/gateway/refusals.rs`, these show what is fixed: `a_call_that_is_sent_again_outlasts_a_stop_if_its_row_was_answered_for_at_its_birth`, `a_call_that_is_sent_again_outlasts_a_brief_overload_of_its_zone` and `a_gateway_without_room_gives_a_call_that_is_sent_again_its_first_answer_and_does_not_run_it`. The last was seen to fail without inquiries, as were earlier forms of the other two.
These are expected to fail: `a_call_that_has_run_and_is_sent_again_while_its_zone_is_stopped_gets_its_first_answer_afterwards`, which passed only under the rule that broke C8, `a_call_that_has_run_and_is_sent_again_during_a_long_overload_gets_its_first_answer_afterwards` and `a_call_gets_the_outcome_of_an_exchange_that_takes_forty_seconds`.

## Cost

For 1.5 s, even an overloaded gateway passes on one inquiry at a time for each row to which a reconnecting client sends calls again. A new call that was sent ahead of the `Welcome` and is looked for ends *unknown*, and not refused, if a later call has run meanwhile.
