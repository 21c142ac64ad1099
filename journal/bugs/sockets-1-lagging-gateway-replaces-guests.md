# sockets-1: A gateway that lacks the newest signing secret makes guests into new characters

**Status:** fixed

**Class:** lost data

Found by an independent tester of the clients and the front door (a model).

## How it showed

With one gateway of two behind in a rotation, 4 to 9 of 20 returning guests became new guests without an error, and 7 to 11 were stopped at a reconnect.

## Cause

One gateway made the proofs, and another judged why they had failed. The second had the recorded secret, so it called the credential another world's, although it had never seen it.

## Fix

A gateway's proofs now name the set of secrets that made them. The edge puts that name into the hello that follows, and only a gateway with the same set may say `Unauthorized`. Since the edge does this, the libraries of 0.5 gain from it too.
A gateway that knows that it is behind hands a challenge on. Its own proofs go along as the answer of last resort, so it still serves earlier guests when it is alone. A gateway whose secrets change while a verdict waits answers `Unavailable`, since the new secret may be the one that was missing.

Reading the record before each challenge would have cost a commit for each connection. An edge that sent both hellos to one gateway would have left the race with a reload.

## Cost

The first guest to meet a gateway that does not yet know that it is behind reconnects once. The fix needs edges and gateways of 0.6, and no new record.

## Test

`a_gateway_that_has_missed_a_rotation_makes_no_guest_pass_for_another_worlds` in `crates/zonedb/tests/cluster/rotating.rs`, and `a_secret_that_comes_after_a_credential_has_failed_does_not_make_that_another_worlds` in the gateway's tests. Both failed without the fix. The finder's script holds.
