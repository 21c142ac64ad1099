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
Where that would end in a refusal, an inquiry looks for its first answer for ten seconds, as after an edge's failover. A gateway that cannot welcome the client leaves such a call unanswered, so that it is sent yet again.

A mark in the protocol would be exact, but would do nothing for the clients of release 0.5. Births leave one doubt, which is a new call that is sent ahead of the `Welcome`. So a refusal for a stopped zone is withheld only in these cases:

| The gateway knows | Why C8 does not apply |
|---|---|
| That the zone answered later than a second before the birth | The zone had not been stopped for two seconds |
| That the call was two seconds old when it came, and not that the zone had been stopped before the birth | A first attempt could no longer be refused in time |

The same goes for the gateway's own refusals for load. A node's always gives way to the inquiry.

At first each call had an inquiry of its own. The simulator counted ten times as many as edges make, and each would have asked a stopped zone 25 times a second. So a client's inquiries to one row now go one at a time, and one that finds nothing settles all later calls.

## What is left

- A stop that outlasts the inquiry, and an exchange of over 30 s, end as *unknown*.
- A call that is under two seconds old is still refused by a gateway thread that has had no recent answer from its zone. So is any call that comes just as a gateway gives up a connection which nobody confirms.
- A call that was first sent during a stop, and is sent again two seconds later to a gateway that has no sign of that stop, ends *unknown* after 11.5 s. It used to be refused after 1.5 s, which a client must also report as unknown.

## Test

In `crates/gateway/tests/gateway/refusals.rs`: `a_call_that_has_run_and_is_sent_again_while_its_zone_is_stopped_gets_its_first_answer_afterwards`, `a_call_that_is_sent_again_at_once_outlasts_a_stop_if_its_zone_was_running_at_its_birth` and `a_gateway_without_room_gives_a_call_that_is_sent_again_its_first_answer_and_does_not_run_it` fail without the fix.
The first of them used to date its call at the very moment of its connection. That case is now `a_call_that_is_sent_again_at_once_to_a_gateway_that_knows_nothing_of_its_zone_gets_its_first_answer`, which is expected to fail, as is `a_call_gets_the_outcome_of_an_exchange_that_takes_forty_seconds`.

## Cost

Even an overloaded gateway passes on one inquiry at a time for each row to which a reconnecting client sends calls again, for up to 1,024 calls. A new call that was sent ahead of the `Welcome` and is looked for ends *unknown*, and not refused, if a later call has run meanwhile.
