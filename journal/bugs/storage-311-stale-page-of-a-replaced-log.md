# storage-311: A torn write that shows a page of a replaced log sets the whole log aside

**Status:** fixed

## How it showed

A node's log was deleted, and written again from memory. After a crash, the page past the end of the new file showed a page of the old file with the same number, as ext4 with `data=writeback` allows. The start moved the log to `corrupt/`, though every synced byte was intact. With one replica the world is gone until the file is cut by hand.
The page was put there by the script, and not by a real file system. An independent review of storage-220 found it.

## Cause

The fix of storage-220 knows a batch of this very file by the file's number, which is mixed into its checksum. A log that is written again numbers its files from 1, and has the same seal as the one that it replaces.

## Fix

A log draws a new seal whenever it is opened, and its manifest names that seal before the first batch has it. Only a batch with that seal shows that the log goes on after an unreadable one.
That also covers the blocks of the file itself, which a change of address frees when it copies the file.

Going on from the old log's numbers was rejected: a node that has lost its log does not know them, and files that are put back by hand would no longer fit.

## Test

`so_is_one_that_shows_a_page_of_an_earlier_file_of_the_same_name`, in `crates/storage/src/fault_tests/aimed.rs`.

## Cost

The manifest is 12 bytes longer, and the first write after a start also writes it. Earlier manifests are still read.

## Review

An independent review read the fix, and found no way round it. Folders that release 0.1 and commit 501c02f had been killed on under load opened, and did so again after another kill, with all their data.
