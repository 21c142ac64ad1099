# logins-2: Connections that could never get in hold places in the queue of logins

**Status:** open

## How it showed

An independent tester of the queue of logins (a model) found it on real processes. With `--guests off`, 20 connections without a credential each got a place, and a signed-in player was put behind them all. They were refused only once they had reached the front.
Connections with one JWT also get a place each, beyond `--connections-each`.

By reading, each uses up an opening at the front. An address may have 1,000 connections and an edge's thread 10,000 waiting, so ten addresses can have that thread turn every newcomer away while the world is full. Those who resume, and operators, are not affected.

## Cause

An edge queues a client without a credential and does not show it to a gateway, which alone knows whether guests are taken. The limits on an identity's connections and on an address's new guests apply only once a client has an opening.

## Fix

There is none yet. A gateway could apply those limits when it screens a client. It would then have to see every new guest twice, and to count the connections that wait at the edges.

## Test

`those_who_could_not_get_in_hold_no_places_in_the_queue`, in `crates/zonedb/tests/cluster/edges/logins.rs`, is expected to fail.
