# clients-29: The tarball's documents linked to files that it did not have

**Status:** fixed

## How it showed

66 of 191 relative links led nowhere.

## Cause

A release has the documents, but not the journal, the games or the source to which they link.

## Fix

In the tarball and the Debian package, each such link becomes text that gives the file's path in the source.

## Test

`packaging/test.sh` follows every relative link in both.

## Cost

None.

## Review

An independent review packed a release without the rewriting of links, and the test failed.
