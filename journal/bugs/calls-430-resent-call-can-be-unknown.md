# calls-430: A call that has run is answered `unknown` if its zone is stopped when its client sends it again, or its exchange takes over 30 s

**Status:** open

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

A later reading considered having the gateway inquire after a refused call only if that was born before its connection began. It was not built, because a birth does not show that a call has been sent before.
A client may send new calls ahead of the `Welcome`, and dates them by its last connection's clock. Such a call would end *unknown* where C8 has it refused. A gateway would also take up inquiries, which it does not refuse for load, just when all clients reconnect.

## Test

In the gateway's tests, and expected to fail: `a_call_that_has_run_and_is_sent_again_while_its_zone_is_stopped_gets_its_first_answer_afterwards` and `a_call_gets_the_outcome_of_an_exchange_that_takes_forty_seconds`.

## Cost

None.
