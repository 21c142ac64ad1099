# outside-2: `==` is false for two equal strings

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A letter of 513 characters was paid for three times, because it did not equal its stored copy.

## Cause

Joining long strings makes a rope, and `js_eq_slow` compared two strings only if both were ropes or neither was.

## Fix

Upstream's fix `5ed61a2` is applied to the vendored engine. Of upstream's other changes to the engine since our version, read by their subjects, two more alter what a game can compute, and both are applied. The rest concern features that games lack, leaks, or the use of memory.

## Test

`equal_strings_are_equal_however_they_were_made` in `crates/script/tests/logic/language.rs`. `generated_programs_agree_with_node` compares generated programs that have this shape with Node.

## Cost

None.
