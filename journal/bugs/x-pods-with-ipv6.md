# x-pods-with-ipv6: No server of the Kubernetes manifests starts in a pod with an IPv6 address

**Status:** fixed
**Class:** other broken promise

## How it showed

A developer (a model) ran the manifests' commands with each family of addresses. With IPv6, servers exited with "invalid socket address syntax".

## Cause

The manifests say `$(POD_IP):7500`, and the flags wanted brackets around an IPv6 address, which they refuse around an IPv4 one.

## Fix

The flags that take `IP:PORT` accept a bare IPv6 address, as those that take `HOST:PORT` already did. The port is never optional, so it is what follows the last colon. Copies of the manifests need no change.

## Cost

The test of the manifests runs four times, and needs user namespaces.

## Test

`packaging/tests/pods.py` now runs in private networks, with private and shared IPv4 addresses and with local and global IPv6 ones. It failed without the fix.
