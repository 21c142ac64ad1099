# stress-5: One guest that does not read makes a gateway keep six times the history

**Status:** fixed

## How it showed

An independent tester of load (a model) subscribed to a zone that wrote 8 MB a second, and read nothing. The gateway grew from 550 MiB to 2,988 MiB.

## Cause

A slow snapshot's pin was limited by time and by a count of changes in each mirror, whatever their size. It also went on keeping history after its own position had gone.

## Fix

All of a thread's pins share 128 MiB. Beyond that, the mirror with the most gives up its oldest pin, and a pin that has been given up or has outlived its position is ignored for good.

Pins are not dropped for a client that has had no frame for a retention. A gateway cannot tell that client from one that is still reading a large snapshot over a slow link, which is what pins are for.

## Test

`a_pin_that_keeps_too_many_bytes_is_given_up_for_good_and_a_later_one_is_not` in `crates/gateway/src/feeds/tests.rs`.

## Cost

A client is reset if its zones write 128 MiB beyond the retention while it reads its snapshot.
