# clients-250: In another world, a call with arguments was lost if a call without any followed it

**Status:** fixed

## How it showed

A client had `pay({ gold: 1, gems: 50 })` and `look()` waiting when its world was replaced. `look` committed and saw no payment, and `pay` ended as unknown without having run.

## Cause

The fix of clients-1 refused only the calls that have arguments. The client sent `pay` again with new ids, but by then its row had run a later call of the session, and so could not run it (C5).

## Fix

Once an edge or a gateway has refused a call for its ids, it refuses every later call until the client's `Ping`. Both use `ForeignIds`, so they agree on each call.

## Test

`no_call_overtakes_one_that_was_refused_for_the_ids_of_another_history`, in `gateway` and in `edge`.

## Cost

In the first 10 s in another world, an older library's calls without arguments may be refused too.

## Review

An independent review replaced a world under this release's TypeScript client and those of releases 0.1 and 0.2, and cut each connection twice right after the `Welcome`. No argument changed its name, and each client made four connections in all.
