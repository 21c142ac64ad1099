# k-tickets: TLS tickets keep a secret that has been rotated out

**Status:** fixed
**Class:** security hole

## How it showed

A reviewer of the documents and the code (a model) listed it. A leaked secret opens recorded TLS 1.2 sessions until the server restarts.

## Cause

The key of the tickets is derived once, at the start.

## Fix

A server derives the key for each ticket from the secret that is first in its list at that moment. It opens tickets with no other, since a TLS 1.2 session that resumed would keep its keys under the new secret.
Tickets are still issued under TLS 1.2, as the manual promises.

## Cost

Each client makes one full handshake after a rotation. A ticket takes two more HMACs.

## Test

`a_secret_that_has_been_rotated_out_neither_opens_nor_seals_a_ticket` in the cluster tests' `front_door/tls.rs`. It replaces a script that was wrong: that dropped the guests' secret in one step, which a gateway refuses, so nothing was rotated. A copy that takes the manual's steps failed without the fix, and holds with it.
