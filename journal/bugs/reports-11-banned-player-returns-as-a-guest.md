# reports-11: Beside `jwt-secret` alone, a banned player returns as a guest

**Status:** fixed

**Class:** security hole

## How it showed

It was known as k-guests-on. An independent tester of outside systems (a model) had `onAdmit` ban a player, who connected again without a token and played.

## Cause

A secret does not turn guests off, since operators use one beside guests. Nothing made the operator choose.

## Fix

Such a gateway does not start without `--guests` if other machines can reach its clients' or its edges' port, and refuses a secrets file that would make it one. On loopback it takes guests as before, and warns, since a local edge may be public.

## Cost

Such gateways need the flag before they are upgraded.

## Test

`a_public_gateway_with_only_a_jwt_secret_must_say_whether_it_takes_guests` in `front_door/set_up.rs`. The finder's script holds by the warning, since its gateway is on loopback. The test was not run without the fix.
