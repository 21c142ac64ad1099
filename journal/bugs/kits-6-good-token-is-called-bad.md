# kits-6: A good token gets `bad_token` if a publish has ended all its queries

**Status:** fixed

## How it showed

An independent tester of the clients and tools for games (a model) dropped the only query of a client that was away. It got the failure, and then the reset of a forged token.

## Cause

`Stream::resume` refused a token without subscriptions whose seal has some, but counted only those that could still be planned.

## Fix

It counts all the token's subscriptions.

## Test

`a_token_is_not_bad_because_a_publish_has_ended_all_its_queries` in the gateway's `publishing`.

## Cost

None.
