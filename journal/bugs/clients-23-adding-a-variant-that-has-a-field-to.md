# clients-23: Adding a variant that has a field to a plain enum broke all deployed C# and Rust bindings

**Status:** fixed

## How it showed

After that publish, reading an old variant threw `InvalidCastException` in C# and gave `Outdated` in Rust, and every call with an old variant was refused.

## Cause

The values of such an enum change from names to objects, and its bindings read and wrote only names.

## Fix

The bindings read either form. The three clients and the JSON protocol take a bare name for a variant that needs no field.
TypeScript's bindings are only types, so a TypeScript client sees objects after that publish, as the guide has always said.

## Test

`old_bindings_outlast_the_first_field_of_an_enum`, "old bindings outlast the first field of an enum" in `clients/csharp/Tests~/Play.cs`, and the scene "structs and enums" in `clients/vectors.json`.
That scene used to demand that the bare name `idle` be refused. It now demands that it be taken, and that `walk`, which needs a field, be refused.

## Cost

Only programs that are built with this release's bindings and library are protected.

## Review

An independent review sent bare names from TypeScript. A variant's defaults were filled in, and a name that is no variant was refused. The changed scene is as strict as the old one, since it still refuses a variant that needs a field.
