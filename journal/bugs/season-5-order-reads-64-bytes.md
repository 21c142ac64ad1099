# season-5: An order reads only a string's first 64 bytes

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of a studio's routine (a model) gave two titles the same first 23 Japanese characters. `.orderBy("title").limit(1)` gave volume 2 before volume 1. A reviewer had listed the same as k-order-64.

## Cause

A rank had only 64 bytes of its string, to keep resume tokens short.

## Fix

Ranks have whole strings, in gateways, in `.after()` and in all three clients. The checker and the audit compare whole strings too.

The two releases select the same rows unless a result ends at a string of 64 bytes or more. Only such a cutoff is sealed in a new form, which release 0.5 cannot read, and this release refuses such a cutoff in the old form.
So that one subscription gets a snapshot if it passes between the releases during an upgrade, and no result is continued in another order than it began in.

We did not seal only the row's id and read the string back at the resume. A stream can resume while the shared shard is away, and would then have had no cutoff.

## Cost

A seal carries the whole string at which each limit ends, and is renewed about once a second while frames flow. A sorted index holds a second copy of its strings.
A client with over a hundred limits that each end at a string of 64 KiB would have a token above the limit on a first message.
The libraries of release 0.5 get the right rows, but still list those that tie in 64 bytes by their keys.

## Test

`ranks_follow_values_in_either_direction_with_nulls_last` in `crates/model/src/order.rs`, the clients' shared vector of sorted rows, and `only_a_cutoff_that_both_releases_read_alike_passes_between_them` in `crates/views/src/stream/token.rs`.
The vector had pinned the old order. The two unit tests were not run without the fix. The finder's script holds.
