# clients-28: `zonedb generate --lang csharp` writes code that does not compile

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

This is known. Types called `Kind`, `Untyped`, `Create` or `ToValue`, and `--namespace My-Game`, each give a file that `mcs` refuses. Add those names to the reserved types in `bindings` (`generate/csharp.rs`), and check the namespace.

## Fix

No fix has been tried yet.

## Test

[`clients/csharp_bindings_do_not_compile.mjs`](../../known-bugs/clients/csharp_bindings_do_not_compile.mjs), which is expected to fail.
