# runs-5: State outlives a run through a `this` in a class's computed key

**Status:** fixed

## How it showed

An independent tester of the game's runs (a model) found it on real processes. A count rose with every call, also with a rejected one.

## Cause

The search for the arrow function that holds a `this` stopped at any class, although a class's `extends` clause and computed keys use the `this`, `arguments` and `super` around it.

## Fix

`binds_this` in `crates/script/src/stateless.rs` stops only at a function, a field's value or a static block. The object is then frozen like any other that a closure keeps.

## Test

`a_class_head_keeps_no_state_in_the_this_around_it` in `crates/script/tests/logic/language.rs`.

## Cost

A published game is cured only by its next publish.
