# edges-12: An edge can keep a new client for ever, with no `Welcome` and no `Goodbye`

**Status:** fixed

## How it showed

In a game with hooks, both gateways have been restarted while a node is down, and one is paused for a second. Of 12 JSON scripts that said hello meanwhile and made a call with a wrong name, 3 and 8 in two runs had been sent nothing at all 30 s later. The edge had two usable gateways and served other players.
It breaks C1, since the call gets no answer, and L1.

## Cause

An edge gave a session with a reply waiting to no gateway that may delay the `Welcome`. If its first gateway failed and there was no other kind, nothing ended its wait.

## Fix

After a failure such a session takes any usable gateway. That one welcomes it or turns it away within 1.5 s.

## Test

`a_new_client_with_a_reply_waiting_is_not_left_without_a_gateway` in `crates/edge/src/edge/tests/recovery.rs`.

## Cost

None.
