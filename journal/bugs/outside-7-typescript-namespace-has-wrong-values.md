# outside-7: A TypeScript namespace has wrong values, and the compiler's warning is dropped

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A total of 100 was stored as 0, and a price of 12 as 60.

## Cause

oxc supports namespaces only in part, and zonedb ignored its warnings. It gives no warning for a second block of a namespace, or for a string in an enum that it cannot compute.

## Fix

The transformer's warnings are errors, and `crates/script/src/typescript.rs` refuses the other two. It does not see that an enum's member is a string if that is only an imported constant, which `tsc --isolatedModules` refuses too.

## Test

`typescript_that_would_be_compiled_wrongly_is_refused` in `crates/script/tests/logic/language.rs`.

## Cost

A namespace with values in two blocks is refused even if neither uses the other's.
