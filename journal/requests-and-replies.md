# Requests with replies, and ordered messages

## The problem

A trade over a border was answered `committed`, and was then refunded with no reason. The client could not tell a trade that had happened from one that had not.
One published MMO has 38 kinds of message between its regions, so this is the ordinary case. Separately, 10 of 2,000 messages between two moving rows had overtaken another.

Neither fix may make a zone wait for another, so locks and two-phase commit were out.

## Where an exchange keeps its state

| Option | Why not, or why |
|---|---|
| `await ctx.ask(...)`, with a suspended script | A QuickJS stack cannot be replicated, moved or carried through a publish |
| A table of open requests on the asking row | It must travel with the row, survive the row's deletion, and be bounded |
| **In the message** | Chosen. A request carries the requests that wait for it, as a thread carries its call stack. Exactly one message of an exchange exists at a time, and messages already arrive exactly once (C7) |

The price is that a nested request carries the arguments of those around it, so nesting is limited to eight. A run may ask only once, so there is no fan-out with a join.
A game that needs one asks in sequence from `.replied()`.

A request is its own kind of declaration, and not a `handler` that is used differently. It has to run where its row does not exist, or nothing could claim a name.
And a gateway has to know from the schema alone whether a client may be answered `failed`, which clients of protocol version 1 cannot read.

## Where the outcome is kept

The first plan was to overwrite the call's entry in its row's [record of calls](call-records.md) when the reply came. That fails on archives: a large record stays behind when its row
moves, and is never changed. A call could then be pending in one archive and concluded in another, and the gateway's search would have had to merge them.

Instead the record says `Pending` for good. It already names the shard and position at which the call ran, and that shard keeps the outcome. The last transaction of the exchange sends it there
as one more message, so the checker's accounting of messages covers it unchanged. A resent call finds `Pending`, and its gateway asks the same fixed place. A waiting call also leaves
its row's line at the gateway, so it holds up no later call.

A gateway waits 30 s. It was a minute at first, but a client holds back calls to a row once 1,024 have followed an unanswered one, and a player who moves at 20 Hz gets there in 51 s.

The price is that the answer needs the shard in which the call ran, even if the row has since left it.

## Polling, or holding the gateway's request

A writer normally queues nothing for a gateway. We measured both keeping to that rule, with the gateway polling, and letting the node hold the request until the exchange ends.
The polling variant is the present code with the call to `Awaiting::add` taken out.

One client made 300 calls of each kind, one at a time, on `zonedb dev`. These are three runs of each variant by turns, in milliseconds, from an unoptimised build on a host that was shared with other work.

| Call | Held: p50 | Held: p90 | Polled: p50 | Polled: p90 |
|---|---|---|---|---|
| No request | 2.0 to 2.6 | 3.2 to 4.5 | 2.2 to 2.5 | 3.2 to 5.2 |
| A request in the same zone | 2.9 to 3.0 | 3.9 to 5.0 | 2.6 to 3.0 | 4.0 to 4.9 |
| A request to another zone | 7.6 to 10.9 | 8.9 to 12.4 | 8.7 to 10.4 | 10.8 to 15.8 |

We had guessed that holding would be clearly faster, and the ranges overlap. It stays for another reason. While a zone is stopped, each call that waits for it would poll a healthy zone 25 times a second,
against once every two seconds. A request within one zone costs under a millisecond more than a plain call, because all its transactions usually share one commit.

## Ordered messages

| Option | Why not, or why |
|---|---|
| The sender waits for each acknowledgement | It needs no state at the receiver, but a round trip between zones takes about 8 ms, which allows some 125 messages a second for each pair of rows. Not built |
| A counter for each pair, kept for good | A row would carry an entry for every row that had ever written to it. Expiring entries by time would lose the order behind a zone that stops for longer. Not built |
| **Each message names its predecessor** | Chosen. Messages do not wait for each other, and the entries exist only while messages are under way |

Closing a pair's entries takes an acknowledgement and a last word from the sender, so a lone ordered message costs three transactions. That is why order is something that a handler asks for.

## Unique names

A `.unique()` column would make a write wait for the zone that owns the value. A name is instead a row whose key is `keyOf(name)`, which only one zone can create, and a request claims it.
The guide refuses a name even to the player who holds it. Such a claim could overtake the player's own release of the name, and leave a name in use that no row protected.

## How it is checked

`c11_exchange_goes_on` checks that each transaction of an exchange sends exactly the next message, and `c12_ordered_messages` checks the order. The simulator's players borrow through brokers
and send ordered messages that move both ends. In 300 seeds, 382 ordered messages arrived early and were held. A planted bug that reports a failure as a success was found in 8 of 40 seeds, and one that
ignores predecessors in 2 of 40.

## Not covered

- An exchange has no timeout. A gateway waits 30 s and then answers *unknown*, and no call asks for an outcome later ([calls-430](bugs/calls-430-resent-call-can-be-unknown.md)).
- Outcomes that no later call of the session settles in the same zone are kept for ten minutes, within their caller's quota ([who-pays.md](who-pays.md)).
- If `.replied()` or `.returned()` fails, the two sides can disagree. The reply is then a dead letter, and nothing retries it.
- The checker does not judge how promptly a call that asked was answered while any shard was stopped.
