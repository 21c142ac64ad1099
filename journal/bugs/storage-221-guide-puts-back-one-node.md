# storage-221: The guide's way to put lost files back lost committed calls

**Status:** fixed

## How it showed

Release 0.2.0 had set the logs of all three nodes aside (storage-8). One node's files were put back and it was started, as the guide said. That node had been behind, so a zone that had counted to 21 went on from 2, and `status --check` passed.

## Cause

A shard goes on as soon as every replica has answered and one has data. The others cannot know that newer files are about to be put back.

## Fix

The guide now says to stop all the shard's nodes, and to put back the files of every one before any is started.

## Test

None in the suite, since only the guide has changed. The same scene with the new steps lost no call.

## Cost

None.
