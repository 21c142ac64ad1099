# clients-23: Adding a variant that has a field to a plain enum breaks all deployed C# and Rust bindings

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

After that publish, reading an old variant throws `InvalidCastException` in C# and gives `Outdated` in Rust, and every call with an old variant is refused.
`docs/clients.md` says that bindings "go on working after a publish that adds tables, columns, fields or variants", and the C# README says the same.
The bindings of a plain enum (`compound.rs`, `rust.rs`) read and write only a text. Let them read either form, and let the encoders take a bare name for a variant without fields.

## Fix

No fix has been tried yet.

## Test

[`clients/bindings_break_on_new_variant.mjs`](../../known-bugs/clients/bindings_break_on_new_variant.mjs), which is expected to fail.
