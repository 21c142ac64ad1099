# logins-2: Connections that could never get in held places in the queue of logins

**Status:** fixed

## How it showed

An independent tester of the queue of logins (a model) found it on real processes. With `--guests off`, 20 connections without a credential each got a place, and a signed-in player was put behind them all. They were refused only once they had reached the front.
Connections with one JWT also got a place each, beyond `--connections-each`.

By reading, each used up an opening at the front. An address may have 1,000 connections and an edge's thread 10,000 waiting, so ten addresses could have that thread turn every newcomer away while the world was full. Those who resume, and operators, were not affected.

## Cause

An edge queued a client without a credential and did not show it to a gateway, which alone knows whether guests are taken. The limits on an identity's connections and on an address's new guests applied only once a client had an opening.

## Fix

Only a gateway's sign-in gives a place. It names the payer, which is the identity or a new guest's address, and how many clients of that payer it would let in together. The edge's thread lets a payer hold no more places than that.
The edge does the counting, since it alone sees a waiting client leave, and its count survives the loss of a gateway. A new guest that must wait is charged to `--guests-a-minute` only when it is let in.

One client too many is refused with `Overloaded`, and tries again. Closing the oldest instead, as `--connections-each` does, would let anybody behind a shared address throw its neighbours out of the queue.

A new guest now costs a full gateway one screening, as any other newcomer does. At first, resumes, operators and players' calls waited behind those, which took about 82 of the gateway's reads for 10,000 guests. Now [screenings give way](../queue-of-logins.md#screenings-give-way).

Clients that could all get in can still fill a thread's queue. By the defaults that takes 313 identities with JWTs, 2,500 guests, or new guests from 84 addresses. A player whom `onAdmit` will refuse also holds its places, since the hook runs only at the front.

## Test

`those_who_could_not_get_in_hold_no_places_in_the_queue`, in `crates/zonedb/tests/cluster/edges/logins.rs`, fails without the fix. The edge's and the sign-in's unit tests cover the counting.
