# edges-1121: A forged `Hello` that names every zone stalls a gateway, and its sender is not charged

**Status:** fixed

## How it showed

Its fixer found it by reading the fix of [queries-823](queries-823-snapshot-reads-only-256-answering-zones.md), and a test of the gateway's core confirmed it.
In a world of 600 zones that all depended on each other, one guest's `Hello` made the gateway note over 300,000 dependencies, and none of that was counted as work.
If the gateway had the mirrors already, as it has after the first such `Hello`, it did all of that in one turn (L2). The cost is quadratic in the number of zones.

## Cause

When a stream forgets a zone that has answered its client, it notes how far that zone needs each other one to be. It did that for all the zones that it could forget at once.

## Fix

That work is counted, so the identity becomes heavy and gets only spare time. A stream forgets no further zone at a time once it has noted 8,192 dependencies.
That is safe, since a zone that has not been forgotten is only read again.

Such a `Hello` still opens a mirror without rows of every zone. With 2,048 quiet zones, the gateway's core held them all for under 3% of a core by its count, and an honest client beside the guest was never more than two changes behind.
They are now dropped quickly afterwards ([edges-1120](edges-1120-idle-mirrors-pile-up.md)). What the feeds of thousands of busy zones would cost has not been measured. A guest's queries can open mirrors with rows, which cost more.

## Test

`a_hello_that_names_every_zone_is_charged_for_what_they_all_need_and_is_worked_off_in_slices` in `crates/gateway/tests/gateway/isolation.rs`.

## Cost

A client that has been answered in hundreds of zones waits for more turns until its first snapshot after a reconnect.

## Review

An independent tester sent a `Hello` that named 400 zones, and got its snapshot, with its own write, in 40 ms.
