# calls-722 = calls-700: Until a game's second publish, a call that was sent again without its role did not get its first answer

**Status:** fixed

## How it showed

Independent testers of the client libraries and of the servers both found it on real processes. A call that required a role committed, and its answer was lost. The client's next JWT lacked the role, and the call was refused as `Unauthorized` when it was sent again. Over HTTP the repeat got the status 401 (C5, A4).

## Cause

A gateway looked for a refused call's first answer only if the game had been published more than once. But a role is also lost with the credential.

## Fix

It looks for the first answer of a call that lacks its role in any game.

## Test

`a_resent_call_whose_caller_has_lost_its_role_gets_its_first_answer_or_else_is_refused` (gateway), which failed before the fix.

## Cost

In a world's first game too, a call that lacks its role costs a small transaction, and is refused only after its row has been asked.
