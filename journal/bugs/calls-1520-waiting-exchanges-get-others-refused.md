# calls-1520: A few guests' exchanges that wait for gifts get honest callers refused between healthy zones

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [calls-1300](calls-1300-exchanges-that-wait-for-gifts-take-all-room.md). No release had it.
With one zone stopped, two to four guests each made a burst of 4,000 small calls, whose requests gave an item to an owner there and sent 60 KB. Half of an honest player's gifts between healthy zones were then refused with `Limit`. This breaks L3.

## Cause

Steps of exchanges are never refused, so each guest had about 250 MB waiting before its first call was. Every caller's share was a part of the room that was left, which was none, so one gift on its way was too much.

## Fix

A caller may always have 16 KiB waiting, which is 128 gifts.

## Test

`callers_who_have_filled_the_room_get_nobody_refused_who_has_little_on_its_way`, in `crates/shard/src/gifts.rs`, fails without the fix.

## Cost

Each further identity can add 16 KiB to a room that is full. While it is full, an honest caller with more than that on its way is still refused, which is the price of fixing calls-1300.

## Review

An independent tester reran the first case, which holds.
