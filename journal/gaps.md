# Gaps

## The problem

B2 promises that a period which cannot be restored is reported. Testers found holes of up to 10 s ([record-5](bugs/record-5-short-hole-in-a-backup-is-no-gap.md)), damaged older objects and emptied stores ([backup-744](bugs/backup-744-loss-of-every-moment-is-no-gap.md)) that were not.
Each time the agent had trusted something: that a short hole is harmless, that a listed object is intact, or that an empty store is new.

## The rule

A moment counts only while all that it needs reads back. There is a gap between two such moments if any was stored between them, or if they are over three intervals apart.

| Question | Chosen | Rejected |
|---|---|---|
| The shortest gap | Three intervals, and at least 3 s, since a moment's two surveys may each take a second | Every missed moment, which a busy machine would report all day. 10 s, which hid a standby's takeover |
| Finding damage | The search for losses reads each folder that it used to list, once in a pass. Both ends of a gap are found by the same reads | A separate scrubber with a list of damaged objects. A point falls back on the base before its own, so the two would have to keep in step |
| The cost in S3 | A checksum of each folder's ETags says whether to read it again | An ETag for each object, of which a week has 600,000 |
| An emptied store | The world keeps a receipt for each location and timeline, in the directory's record of commands | The status that nodes have heard, which a restart erases. A new record in the directory, which would wait for `finalize`. Calling all before a first backup a gap |
| A loss before the 16 listed gaps | It is counted and logged | A longer list, which is in every segment and every survey |

`zonedb commands` leaves the receipts out, since no operator has given them.

## What we got wrong

A test that damages each older object in turn found one more case: the last segment of an earlier timeline. A reader falls back on the catalog before it, which names no lost point.
