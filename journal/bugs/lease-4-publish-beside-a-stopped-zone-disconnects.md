# lease-4: Beside a stopped zone, a publish disconnects players of a healthy one

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) froze one node at `--replicas 1`, and published a game with a slow `onAdmit`. 118 and 140 of a healthy zone's 200 idle players were disconnected. That breaks L3 and L4. Release 0.3 disconnects nobody.

## Cause

Each connection needs its own zone's confirmation from 10 s after any zone has stopped. `renew_lease` sent no renewal while a verdict was pending, and throttled verdicts take longer than a confirmation lasts.

## Fix

A connection that has been welcomed is renewed beside its pending verdict. Such a renewal admits nobody, so the connection's calls still wait for the verdict, and a kick still rejects it. It does not queue behind the verdicts at the node.
It must not run an `onConnect` that came with the same publish, because the verdict may be a ban. So it is marked, with a field that openings did not use, and the shard leaves that hook to the verdict.
A node of release 0.3 ignores the mark. During an upgrade it can therefore run a new `onConnect` for a connected player before the verdict, if the gateway depends on renewals just then.

## Test

- `a_connection_is_renewed_while_its_verdict_is_slow_and_its_calls_still_wait` in `crates/gateway/tests/gateway/presence.rs`.
- `a_renewal_beside_a_verdict_leaves_on_connect_to_that_verdict` in `crates/shard/tests/shard/leases.rs`.
- `a_renewal_does_not_wait_behind_the_verdicts_that_a_publish_asks_for` in `crates/node/src/load/backlog/tests.rs`.

The tester's script lost 150 players before the fix, and none in two runs after it. It had to be changed to accept the error that a publish gives beside a stopped zone since [lease-1](lease-1-cut-off-nodes-vouch-for-an-old-game.md).

## Cost

While a gateway depends on renewals, a connection that waits for a verdict takes one transaction a second, as every other does.
