# The queue of logins

[Room for logins](room-for-logins.md) has since changed how a thread judges whether it keeps its tick.

## The problem

A cluster took every client that came. Beyond its capacity all players' frames were late, and calls were refused by lateness, which hit those who had been playing as hard as the newcomers.

## The decision

Gateways grant a rate of openings, edges hold the queue, and a gateway judges each claim to skip it.

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| Where clients wait | At the edge, which a gateway's own port has too | At the gateway, a failover would lose the place, and a full gateway would hold the waiting |
| What room is | Whether the thread keeps its tick. The rate grows and falls as in TCP | A number of players is wrong for every other game and machine. Busy time says little: nodes and ticks spend what is spare, and a thread under a quota looks idle until it is late |
| Whose room counts | That of the fullest process, once a third are left out | With the sum of all grants, one idle thread keeps the doors open. A newcomer ends up at the gateway of its zone, which is known only after its `Welcome` and its first calls. With the least grant, one slow host shuts the world |
| How nodes count | Each says in its checkup whether it is full, and most must | The time of answers also grows for one hot or stopped zone |
| Who may skip | Whoever a gateway finds to be an operator, or to have its own recent token | An edge has no secrets. Believing any token would let a newcomer jump the queue, and so would believing an old one |
| The place | That in the thread's own queue, with openings shared by the queues' lengths | An estimate for the whole world can rise while a player watches it |

A client without an opening is shown to a gateway. That costs one check of its credential, and a client that could not sign in never takes a place. New guests were at first spared that check, which was [a mistake](bugs/logins-2-anybody-can-fill-the-queue.md).
A waiting client is told something once a second, and not every 450 ms like a player, since each write costs what a frame does.
A token's age is measured in logical timestamps, against the latest that the gateway has mirrored, because those need not follow the wall clock.

### Screenings give way

A gateway reads about 120 hellos at a time, and all routes on a link took equal turns. So 10,000 guests who came at once held up an operator, a resume and every player's call on that link for about 82 reads. All three now take under five, in the edge's unit tests.

A newcomer without a token is *deferred*: its hello goes only while no other record waits, and at most 128 are in flight. Those with a credential go before new guests, since an operator is among them.
One takes an ordinary turn at each flush, so that a full link still screens. A new guest is refused at once if the queue and the unscreened together would fill the queue.

The first attempt let deferred hellos fill half of the link's window. That was still over five reads, because a hello costs the window one unit and the gateway seventeen.
An operator still waits behind newcomers who have credentials, and a resume behind forged tokens, since an edge can check neither.

## Measurements

These are single runs of `too_many_logins` at `--scale 0.25`, with a quarter of a core for each gateway and edge, on a host whose load was 60 to 100 on 32 cores.

| Build | Players' view p99 before, during and after the surge, ms | Their calls that failed |
|---|---|---|
| No queue | 137, 1,260 and 258 | 0.87% |
| No queue, again | 266, 1,833 and 385 | 5.7% |
| The first draft of the queue | 166, 193 and 128 | 0 |

The draft let in about 965 of 4,500 newcomers, and its slowest resume took 387 ms. It missed the target of 150 ms, but so did its calm phase.
The final build ran three times beside one without the queue, at a host load of 90 to 200, which overloaded both before the surge. It let no newcomer in. Of the players' calls, 4 to 12% failed, against 24 to 39%.
On separate machines, 120,000 bots logged in within about 19 s, and none was queued.

The draft also slowed the logins of an idle world from 14 to 20 s, since snapshots alone made it full. So a thread now limits logins only while its players make calls.

## What is left

- A place [now survives most reconnects](bugs/k-queue-place.md), and a token [has its own date](bugs/logins-1-quiet-token-is-queued.md).
- A client that has no subscription counts as a newcomer when it reconnects.
