# clients-252: A move could resume a subscription with the ids of another world

**Status:** fixed

## How it showed

It was found by reading, and shown on the edge's core. If an edge lost its gateway right after the `Welcome` of another history, the token's subscriptions went on with their arguments under other names.

## Cause

The edge left it to the gateway to fail the token's subscriptions, and told the next gateway that the client knew its history.

## Fix

The edge fails those that have arguments itself, at the `Welcome`, for JSON clients too.

## Test

`a_move_does_not_resume_a_tokens_arguments_that_were_packed_for_another_history` in `edge`.

## Cost

None.

## Review

An independent review replaced a world under this release's TypeScript client and those of releases 0.1 and 0.2, and cut each connection twice right after the `Welcome`. No argument changed its name, and each client made four connections in all.
