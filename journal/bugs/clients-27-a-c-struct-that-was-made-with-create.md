# clients-27: A C# struct that was made with `Create` threw when a field that was left to its default was read

**Status:** fixed

## How it showed

`Slot.Create(item: 7).Count` threw `InvalidCastException`. The same was so of a variant's fields.

## Cause

The value lacked that field, and the bindings did not know its default.

## Fix

The generated property gives the default if the field is missing. What is sent is unchanged.

## Test

"a field that was left out reads as its default" in `clients/csharp/Tests~/Play.cs`.

## Cost

Bindings must be generated again.

## Review

An independent review took the defaults out of the generated bindings, and the test failed.
