# clients-812: A field named `constructor` got a misleading error

**Status:** fixed

## How it showed

An independent tester of the client libraries found it. `t.struct({ constructor: t.u8() })` was refused with "expected an object of types".

## Cause

The check for a plain object read the object's `constructor`, which was then the field.

## Fix

The error says that this name cannot be used. It stays refused, because every JavaScript object inherits such a member.

## Test

Two cases in `bad_declarations_name_the_remedy` (script), which failed before the fix.

## Cost

None.
