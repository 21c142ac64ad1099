# hooks-12: A client that was welcomed while a gateway's clock was briefly behind had its calls answered `unknown` for as long as it stayed connected

**Status:** fixed

## How it showed

The clock was an hour behind for half a second. In the next 30 s, with every clock right, 15 of that client's 15 calls ended *unknown*.

## Cause

A client dates every call by the `time` of its `Welcome`, and nothing corrected that or ended the connection.

## Fix

When a gateway's wall clock agrees again with its steady clock, it asks the clients to connect again whose time is over 20 s off. They lose no call.

A clock that has been put forward may be the wrong one, so that alone sends nobody away. A client is then asked to connect again only when one of its calls ends *unknown*. This covers a gateway that started with a clock that was behind.

## Test

In the gateway's tests: `a_client_that_was_welcomed_during_a_glitch_of_the_clock_is_asked_to_connect_again_afterwards` and `a_clock_that_is_put_forward_sends_away_only_the_clients_whose_calls_end_unknown`.

## Cost

Availability: those clients see one reconnect.
That is an exception to L4, whose row states it. It is milder than a connection on which no call is ever answered.
