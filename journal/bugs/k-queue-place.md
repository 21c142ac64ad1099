# k-queue-place: A client loses its place in the queue of logins if it reconnects

**Status:** partly fixed
**Class:** other broken promise

## How it showed

A reviewer of the documents and the code (a model) listed it. A JWT that expires during the wait does the same, and a queued client's calls get no answer, against C8.

## Cause

A place belongs to one connection.

## Fix

The gateway that screens a hello remembers when that player's session first had to wait, and tells the edge. An edge's tickets are now times, so it can put such a client where it belongs. That takes cluster version 4.

Every edge picks the same gateway for a session. A gateway's own edge used to pick its own, and now does so only for a hello with a token, which will usually be taken.
The gateway never hears that a client has left or has been let in. So the edge refuses a place whose turn passed over 30 to 60 s ago.

A sealed ticket would not depend on one gateway's memory. It was not built, since it needs a new message in the protocol and in all three libraries, and clients of release 0.5 would gain nothing.

## What is left

A place is lost if the session's gateway changes, as when one restarts or joins, and if a client takes an old token to another gateway's own port. A queued client's calls still get no answer, as C8 says.

## Test

`a_client_that_connects_to_another_gateway_keeps_its_place` runs on real processes. The edge's `logins` and the gateway's `door` have the two halves. We saw the edge's tests fail without the fix.
`a_place_outlasts_the_gateway_that_remembers_it`, in the edge's `logins`, is expected to fail.

## Cost

A gateway process remembers up to 100,000 sessions, in about 15 MB. While logins are limited, a gateway's own edge has most newcomers screened by another process.
