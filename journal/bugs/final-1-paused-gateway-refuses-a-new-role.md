# final-1: A gateway that has missed a publish refuses a role that the publish has allowed

**Status:** fixed

## How it showed

An independent tester of the last fixes (a model) found it on real processes. A gateway was paused while a publish opened a call and a query to a second role. After `zonedb publish` had returned, a connected client with that role sent both, and the gateway refused both as `unauthorized` when it woke up.

It showed in all of four runs. It did not show without the pause, nor on `e4643268`.

M2 says that at such a gateway a call which its game does not take waits for the nodes' word, or is refused as `Unavailable`. A1 says that a gateway applies the rules of the newest game that it has heard of, so the two disagree. The refusal has no effect, but its code does not suggest trying again.

## Cause

A gateway held no message that lacks a role, since `14eee673`. Holding those for a second had broken C8 in the simulator's kicks: a hand-over took held calls to another gateway, where they waited again, and were refused after 2.2 s.

## Fix

Such a message waits for the nodes' word for half a second, and is then refused as `Unavailable`. A gateway that has just woken up usually has the new game by then, and takes the message.

Refusing at once would have needed no wait. But a lease also lapses for a moment on a busy machine, and a client that truly lacks the role would then often be told to try again.

## Test

`nor_does_it_tell_a_json_socket_that_a_new_name_is_unknown_or_an_opened_one_forbidden` in the cluster's `http_calls`.

## Cost

At a gateway that hears no word, a client that truly lacks the role gets `Unavailable`, and its later messages wait for half a second. The simulator accepts that code for such a subscription.
