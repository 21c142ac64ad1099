# replication-11: A publish that had failed took effect later by itself

**Status:** fixed

## How it showed

A publish that waited for the shared shard failed after 30 s with "the directory has no writer". When a frozen node woke, the failed game was published.

## Cause

The planner kept an order that had to wait for ever, whether or not anyone still asked for it, and never answered it.

## Fix

The planner judges an order for one second. It then drops the order and says what it waits for, and the command asks again. A command that gives up names that reason.
If a node left one of its requests unanswered, the outcome cannot be known, and the command says that the change may still take effect.

## Test

`a_publish_that_has_to_wait_says_why_and_has_no_effect_once_it_is_given_up` in `crates/directory/tests/plans/orders.rs`. Two older tests there, and one of the node's, sent a waiting publish once, and now repeat it.

## Cost

There is a new answer to orders. A publish that waits is sent again about once a second.

## Review

An independent review read the planner and the command for an order that is proposed while its sender is told that it waits, and found none. The tests that now repeat a publish assert what they did before.
