# backup-4: A guest who stayed online while the signing secret was rotated lost its character

**Status:** fixed

## How it showed

A guest played through an edge while an operator followed the runbook for a leaked signing secret. Its connection survived the gateways' restarts, it was never given a new credential, and after the last step its old one was refused.

## Cause

Only a `Welcome` carries a credential, and a client gets one `Welcome` for each connection. The edge dropped the credential in the later gateways' welcomes. A gateway renewed a credential only when a connection began, so a guest on a gateway's own port lost its character too if it was online throughout.

## Fix

When the first signing secret changes, a gateway names the affected guests to their edges (`Down::StaleCredential`). An edge also notes a later welcome that brings a credential. In both cases it asks the client to connect again, in the way that a stopping edge does, once the connection is five seconds old.

Closing at once was rejected. While two gateways disagree on which secret is first, each would renew the other's credential, and the client would reconnect without ever playing. A new message for the credential was rejected because deployed clients would not understand it.

## Test

`rotating::a_guest_who_stays_online_while_the_signing_secret_is_rotated_keeps_its_character` on real processes, and `a_guest_whose_next_gateway_renews_its_credential_is_asked_to_connect_again_but_not_at_once` in the edge's core.

## Cost

Every online guest reconnects once in a rotation of the signing secret, or once in five seconds while gateways disagree. The links between edges and gateways have a new record.

## Review

An independent review rotated the secret under eight TypeScript guests and one C# guest, who made calls through an edge while its two gateways disagreed for 17 s. All kept their characters, and every call committed once.
Each guest reconnects a second time when the old secret is removed, because its connection began with the old credential. All of an edge's guests are asked to leave at the same moment, which was not tried with thousands of them.
