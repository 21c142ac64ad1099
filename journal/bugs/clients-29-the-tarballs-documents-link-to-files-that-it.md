# clients-29: The tarball's documents link to files that it does not have

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

This is known. 66 of 191 relative links lead nowhere. `packaging/release` copies only `README.md`, `docs` and the units. Ship what is linked, or rewrite the links when packing.

## Fix

No fix has been tried yet.

## Test

[`clients/tarball_has_dead_links.mjs`](../../known-bugs/clients/tarball_has_dead_links.mjs), which is expected to fail.
