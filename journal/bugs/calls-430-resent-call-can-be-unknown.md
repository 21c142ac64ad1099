# calls-430: A call that has run is answered `unknown` if its next attempt is refused, or its exchange takes over 30 s

**Status:** open

## How it showed

Reading C5 against the protocol, as exception W7 of the audit's list. C5 says that a call which is sent again gets its first answer. If the zone is stopped or overloaded just then, the attempt is refused, and an edge or a client reports *unknown*. A gateway also waits only 30 s for an exchange. No call runs twice.

## Cause

Only the row's zone has the first answer, and a gateway answers every attempt within a bounded time.

## Fix

Two other causes are fixed: [calls-5](calls-5-committed-calls-lose-their-first-answers-once-a.md) and [calls-6](calls-6-after-a-publish-that-changes-a-calls-parameters.md).

A gateway cannot fix the rest. It cannot tell a call that has run from one that was lost on its way, and C8 says that the second is refused within two seconds while its zone is stopped.
An edge or a client could keep a refused call and send it again until the zone is back. But numbers must rise on a connection, and one unanswered call holds back later ones, also to healthy zones in a simple client (L3).
So that needs a new message in the client protocol, with which a client asks for an outcome later. It has not been built.

## Test

In the gateway's tests, and expected to fail: `a_call_that_has_run_and_is_sent_again_while_its_zone_is_stopped_gets_its_first_answer_afterwards` and `a_call_gets_the_outcome_of_an_exchange_that_takes_forty_seconds`.

## Cost

None.
