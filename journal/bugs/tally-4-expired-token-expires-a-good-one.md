# tally-4: One client's expired token got another's good token reset

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A client that had missed only a search was reset, if a client with an expired token had come first.

## Cause

A node told of its trimmed empty transactions only if they reached back to the position that was asked for. The gateway took their absence for a change, and remembered that.

## Fix

A node tells of them for any earlier position too.

## Test

`a_gateway_is_told_of_the_empty_transactions_that_have_expired` in the node's `feeds`.

## Cost

Until an upgrade from release 0.3 is finalized, an expired token can add up to 65,536 blanks to a mirror.
