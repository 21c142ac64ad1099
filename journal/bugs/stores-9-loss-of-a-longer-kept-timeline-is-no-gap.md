# stores-9: The loss of a timeline that is kept for longer than the present one was no gap

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) deleted a timeline that was kept for 7 days, while the present one had `--keep 6s`. No gap was reported.

## Cause

Earlier timelines had come to be kept by their own retention, but losses were still judged and listed by the agent's.

## Fix

Receipts and losses carry their timeline's retention. A loss is listed until `--keep` after the agent last found it.

## Test

`losses::a_loss_in_a_timeline_that_is_kept_for_longer_than_the_present_one_is_listed`, in `crates/backup/tests/moments`.

## Cost

A longer `--keep` adds a receipt.
