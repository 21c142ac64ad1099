# edges-541: After a leak of the signing secret, guests cannot be kept without accepting forged resume tokens

**Status:** fixed

## How it showed

By reading. An operator who keeps guests' characters lists the leaked secret for months. A restart used to stop it from opening tokens. Since the fix of edges-190 nothing did, and a gateway believes much of what an authentic token says (S7).

## Cause

One list served both guests and tokens. A gateway cannot tell a secret that is being retired from one that is about to be first, so no time limit would do.

## Fix

The secrets file may list a `leaked-signing-secret`. It lets its guests in, who are given new credentials, and it opens no token and no record of an admission. A file that lists one secret in both places is refused.

## Test

`a_leaked_signing_secret_lets_its_guests_in_and_opens_no_token` in `crates/server/src/gateway/sign_in/mod.rs`.

## Cost

The secrets file has one more key.
