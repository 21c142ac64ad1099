# clients-1823: `zonedb dev` says "Save to try again", but saving the same text tries nothing

**Status:** fixed

## How it showed

An independent tester suspected it, and a run confirmed it. A publish failed because the bindings could not be written. Once that was mended, saving the game's file did nothing.

## Cause

`zonedb dev` published only when the text of the game had changed.

## Fix

After a failed publish, it also tries again when the time of modification of any of the game's files changes.

## Test

`saving_the_same_text_tries_a_failed_publish_again` in `crates/zonedb/tests/cluster/dev.rs`. It has been seen to fail with the fix taken out, and to pass with it.

## Cost

None.

## Review

An independent tester confirmed that `zonedb dev` tries a failed publish again once for each save.
