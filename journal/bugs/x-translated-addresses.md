# x-translated-addresses: All players behind a translator from IPv4 share one address's limits

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of reports and operations (a model) noted that all addresses under `64:ff9b::/96` count as one. A server with only IPv6 sees all its IPv4 players there.

## Cause

An IPv6 address was limited by its /64, in two places.

## Fix

One function now says what counts as one address. It keeps the whole address under the two prefixes that are reserved for translators. A translator with a prefix of its own cannot be recognized, and needs the flags for the limits.

## Cost

None.

## Test

`the_clients_of_a_translator_from_ipv4_are_told_apart` in `crates/server/src/sockets/sources.rs`, which was not run without the fix.
