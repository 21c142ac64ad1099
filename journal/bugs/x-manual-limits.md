# x-manual-limits: Two promises are narrower than one page stated them

**Status:** a stated limit

## How it showed

An independent reader (a model) found [documents that disagreed](../disagreeing-documents.md) on C5 and L4.

## Cause

A row keeps only a session's last 1,024 answers, which bounds its memory. An edge that is cut off from most nodes asks its clients to move, because it cannot serve them. The guarantees now state both.

## Test

Neither has a test that is expected to fail.
