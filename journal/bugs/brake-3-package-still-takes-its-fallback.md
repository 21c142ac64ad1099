# brake-3: A package can still take its fallback for the sandbox's error

**Status:** partly fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A price of 100 was stored as 0 if a `try` required a file that gives a locale to `toLocaleString`, or used `module.require` in a file with a condition such as `if (options.require)`.

## Cause

The fix of [wires-4](wires-4-package-catches-the-sandboxs-error.md) overlooked that the sandbox also raises `RangeError`. That of [wires-3](wires-3-package-that-probes-is-refused.md) took a test of any object's `require` for a test for Node.

## Fix

A `RangeError` that ends a required file cannot be caught either. Only a test of `module` or `module.parent` counts as one for Node.

## What is left

A file that catches the sandbox's error itself can take a fallback, or throw an error of its own for another file to catch. Release 0.3 refused the second. Making the error uncatchable where it is raised would refuse every package that probes for `Function` in a `try`, and has not been tried.

Some probes that release 0.3 ran are refused at the publish: an absent package that is asked for through `module.parent.require` or an alias of `require`, and `require.resolve("./p.js")` beside `require("./p")`.

## Test

`a_package_cannot_catch_what_only_the_sandbox_raises_in_a_file_that_it_requires` and `a_package_may_ask_whether_another_is_installed_or_whether_it_runs_in_node`, in `crates/script/tests/logic/imports.rs`. `a_package_cannot_catch_the_sandboxs_error_inside_one_of_its_own` is expected to fail.

## Cost

A package that catches a required file's own `RangeError` is refused, as on release 0.3.
