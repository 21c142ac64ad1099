# reports-1: The container image could not back up to S3, or restore from it

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester of SQLite, spreadsheets and S3 (a model) found it on real processes. Without the system's certificates, the agent exited with "No CA certificates were loaded from the system".

## Cause

The store's client trusted only the system's authorities, and the image has none.

## Fix

It trusts the built-in public authorities too, as the clients and key sets do. That covers every command that opens a store, and the image needs nothing more.

## Cost

The binary has the authorities' certificates, about 150 KB.

## Test

The tests in S3 run their commands without the system's certificates.
One of them was seen to fail in a build that lacked this fix and others.

The finder's script failed on `5362233a`, and now holds: the agent stores moments with the certificates hidden. No container engine was run.
