# clients-27: A C# struct that was made with `Create` throws when a field that was left to its default is read

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`Slot.Create(item: 7).Count` throws `InvalidCastException`. `docs/guides/structs-and-enums.md` says that such a field "is always there when you read". `record` (`generate/csharp/compound.rs`) stores a missing value. Generate the default into `Create`.

## Fix

No fix has been tried yet.

## Test

[`clients/csharp_created_struct_throws.mjs`](../../known-bugs/clients/csharp_created_struct_throws.mjs), which is expected to fail.
