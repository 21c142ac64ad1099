# hooks-430: In a game with `onAdmit`, calls that waited for an admission in a stopped zone ended `unknown` instead of refused

**Status:** fixed

## How it showed

The simulator's first timed runs of a game with `onAdmit` broke C8 in 11 of 150 seeds. A player whose zone was stopped reconnected, and sent calls without waiting for its `Welcome`. It heard nothing for 2 s, and gave the connection up.

## Cause

The gateway refused those calls after 1.5 s. The edge keeps refusals until the `Welcome`, and went on to another gateway, which had to wait for the same zone. An edge does not do that with a gateway that says it may delay a `Welcome`, but a gateway said so only while some node did not know it.

## Fix

In a game with `onAdmit`, the edge takes every gateway for such a one once it holds refusals. It then passes the refusals on and closes the connection, after the brief try of [hooks-570](hooks-570-edge-gives-up-after-one-slow-gateway.md).

## Test

`refusals_do_not_wait_while_a_second_gateway_tries_to_run_on_admit` (edge), and the simulator's `kicks_are_on_time`.

## Cost

Such a client reconnects by itself, unless the next gateway admits it at once.

## Review

An independent review ran new seeds, and found that closing the connection at once broke L4 (hooks-570).
