# storage-311: A torn write that shows a page of a replaced log sets the whole log aside

**Status:** open

## How it showed

A node's log was deleted, and written again from memory. After a crash, the page past the end of the new file showed a page of the old file with the same number, as ext4 with `data=writeback` allows. The start moved the log to `corrupt/`, though every synced byte was intact. With one replica the world is gone until the file is cut by hand.
The page was put there by the script, and not by a real file system. An independent review of storage-220 found it.

## Cause

The fix of storage-220 knows a batch of this very file by the file's number, which is mixed into its checksum. A log that is written again numbers its files from 1, and has the same seal as the one that it replaces.

## Fix

None has been tried. A new log could have a seal of its own, or go on from the old one's numbers. Until then, use a file system that never shows stale blocks, such as ext4 with its default `data=ordered`.

## Test

`known-bugs/extra/stale_page_of_a_replaced_log.py`, which is expected to fail.

## Cost

None.
