# edges-723: Over TLS, a client that sent a large call on a slow link lost its connection

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. A client with an uplink of 4,500 bytes a second sent a call of 60 KB. The edge stopped its heartbeats, and the client connected again. Without TLS it kept its connection.

## Cause

Only decrypted bytes counted as a sign of life. A record of 16 KiB takes 3.6 s on that link, and a client whose pong is 3 s late counts as away.

## Fix

Any bytes that are read from the socket count, even if they complete no record.

## Test

`part_of_a_tls_record_is_a_sign_of_life` (sockets), which failed before the fix.

## Cost

None.
