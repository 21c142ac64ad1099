# edges-2: One signed-in player stops every gateway for seconds with 500 made-up tokens of 9 KB

**Status:** fixed

## How it showed

One player said hello 500 times with a made-up token of 64 subscriptions that follow 64 keys each. All 8 honest players on the edge were closed, after 267 failovers (L2, L4).

## Cause

A gateway planned and began all of a token's subscriptions, and then removed those that the identity's rates refused. Each removal compared all 4,096 keys with all 64 queries.

## Fix

The seal is checked first. If it is not authentic, each subscription counts against the identity's rate of new ones before it is planned. The other rates are checked before a subscription is begun, so none has to be removed. Dropping unused anchors takes linear time, and one pass serves any number of removals.
In the same scene the slowest honest answer took 0.1 s, and there was no failover. A turn still takes hellos by a fixed weight and their bytes, which is enough now that their work is linear in those.

## Test

`made_up_tokens_beyond_an_identitys_rates_are_refused_before_they_are_planned` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

The subscriptions of a token from another world count as new ones, against a burst of twice as many as a connection may have.
