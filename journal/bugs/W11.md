# W11: A reply that throws leaves the two sides of an exchange at odds

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed it. If a `.replied()` throws, the two sides of an exchange disagree until an operator acts. A timer or hook that throws counts as having run.

The promises concerned: K2, C9; documented.

## Cause

A throw ended the step, as `ctx.reject` does. The request had committed in another zone, where players had seen it, so only the game could undo it. Its dead letter could be printed or cleared, and not run.

## Fix

A reply, a returned message or a single timer that throws now waits, as at a limit, and only `ctx.reject` ends it. C9 and C11 say so. [The decision](../committed-work.md#a-bug-does-not-end-it-either) has the options that lost, and the reason that hooks keep their rule.

## Test

The shard's `throwing`.

## Cost

A step that throws as a matter of course now stays until a publish, and its caller is told `unknown` after 30 s.
