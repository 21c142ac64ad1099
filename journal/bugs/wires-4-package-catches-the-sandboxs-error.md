# wires-4: A package caught the sandbox's own error, and took its fallback

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A price of 100 was stored as 0, if a `try` required a file that needs sloppy mode, `Function` or `Date.now()`, or a name that was built from `__filename` or `path`, or used `module.parent.require`.

## Cause

Since files run inside their `require`, a package could catch errors that Node would not have raised.

## Fix

A `TypeError` or `ReferenceError` that ends a required file cannot be caught, nor can a `RangeError` ([brake-3](brake-3-package-still-takes-its-fallback.md)). A file's own errors of other kinds still can be. `__filename` and `module.parent.require` exist, and lead to the refusal of a computed name. So does the lack of `path` in a `try` that also has a computed `require`.

## Test

`a_package_cannot_catch_what_only_the_sandbox_raises_in_a_file_that_it_requires` and `a_package_takes_no_fallback_for_another_way_to_find_a_file`, in `crates/script/tests/logic/imports.rs`.

## Cost

A package that catches such an error of a file that would fail in Node too is refused, as on release 0.3.
