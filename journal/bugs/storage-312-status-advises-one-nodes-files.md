# storage-312: A node's own message advises putting back the files of only one node

**Status:** fixed

## How it showed

For a shard whose every replica has lost its files, the nodes say "put back those of one node and restart it". Those are the steps that lost committed calls in storage-221. An independent review found it.

## Cause

The fix of storage-221 corrected the guide, and not this message in `crates/model/src/operator.rs`.

## Fix

The message now says what the guide says: stop all the shard's nodes, and put back the files of every one before starting any.

## Test

`the_advice_for_lost_files_is_to_put_back_every_nodes_before_starting_any` in `model`.

## Cost

None.
