# kits-7: C# bindings read a struct's renamed optional field as null

**Status:** fixed

## How it showed

An independent tester of clients and connectors (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG. **Takes:** plain use: a migration renames a field, while older clients play.
- **Promise:** CL17 (a row that no longer fits throws `InvalidCastException`). 8793a01c says that bindings now report "an optional field that has gone".
- **Seen:** bindings of this release read `Gear.Sword` as 77, and after the publish as null with no error, though the player still has that weapon. A renamed column throws.
- **Cause:** only `cell_of_row` (`generate/csharp.rs`) uses `Declared`. Fields of structs and variants use `cell`, and a missing value `IsNull`. Rust's bindings check both.
- **Last release:** yes, by reading. The fix of leads-20 is incomplete.

## Fix

Bindings read every field that is optional or has a default through `Value.Declared`, which throws if the value has no field of that name.

## Test

"old bindings throw for a renamed table or optional column" in `clients/csharp/Tests~/Play.cs`. The tester's script failed without the fix, and holds.

## Cost

A struct that a program builds untyped, and then wraps in a binding, must name the fields that it reads.
