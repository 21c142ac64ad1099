# Calls over HTTP

## The problem

A shop's backend must grant what a player has paid for, once, although it retries after timeouts and may reach a different gateway each time.

## What was chosen

A request is the only call of a session whose id is a hash of the call's name and the idempotency key. The record of calls that travels with each row then does all the work,
and nothing new is stored. The request goes straight to a gateway's router. It opens no connection, so it runs no hooks and takes no lease.

Because it passes no `onAdmit`, the JWT must have the role `service`. Otherwise a banned player could go on calling with its own JWT.

## The key needs a time

The first design took only a key, as payment APIs do, and dated each attempt on arrival. Reading `archives.rs` showed that this can run a call twice within seconds.
A row that carries too many records leaves them behind when it moves, and an archive is searched only for calls that were born before it was made. A retry with a fresh date
would skip the archive. Backdating every attempt by a fixed span does not help, because the first attempt is backdated too.

| Option | After the record is forgotten | Cost |
|---|---|---|
| Search every archive for an undated call | The call runs again, silently, after ten minutes | A second kind of birth in the shard |
| Keep these records for a day | The call runs again, silently, after a day | 144 times the memory, travelling with rows |
| **The service sends the time of its first attempt** | The call is answered *unknown*, and never runs again | One more header, or a UUID of version 7 |

Payment providers retry for days, so only the last option keeps the main promise. A request without a time is refused with both remedies.

## Not covered

- A repeat with other arguments gets the first answer, where some APIs report a conflict. The record does not keep the arguments.
- Each request has its own TCP connection, and a gateway serves 256 at once. This suits a shop, and not a bulk job, which should use a client.
