# apps-6: After text is retyped as bytes, old Rust bindings and HTTP callers write and read wrong values

**Status:** fixed

## How it showed

An independent tester of the clients (a model) retyped a parameter and a column from text to bytes. "Anna", from old Rust bindings and over HTTP, was committed as three other bytes. The bindings read the migrated "Bert" as "QmVydA==", with no error.

## Cause

JSON writes bytes as a string in base64, and says nothing of the type that its writer meant. The Rust bindings pass values through JSON too.

## Fix

A world records which parameters of its calls and queries have been text, and which bytes, also within lists, structs and enums. A publish that exchanges the two under one name is refused, even if a game in between lacked the parameter. That covers every caller that writes JSON.

Rust bindings list the text and the bytes of each kind of row, and give `Outdated` if the schema differs.

## Test

`a_parameter_never_changes_between_text_and_bytes`, in `crates/script/tests/logic/signatures.rs`, and `old_bindings_are_outdated_by_a_column_of_bytes_that_has_become_text`, among the cluster tests.

## Cost

Such a parameter needs a new name. The record begins with the game that a world has at its first publish under release 0.4. Bindings must be generated again to check their columns.
