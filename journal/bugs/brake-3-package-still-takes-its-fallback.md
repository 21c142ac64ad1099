# brake-3: A package can still take its fallback for the sandbox's error

**Status:** partly fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. A price of 100 was stored as 0 if a `try` required a file that gives a locale to `toLocaleString`, or used `module.require` in a file with a condition such as `if (options.require)`.

## Cause

The fix of [wires-4](wires-4-package-catches-the-sandboxs-error.md) overlooked that the sandbox also raises `RangeError`. That of [wires-3](wires-3-package-that-probes-is-refused.md) took a test of any object's `require` for a test for Node.

## Fix

A `RangeError` that ends a required file cannot be caught either. Only a test of `module` or `module.parent` counts as one for Node.

A file could still catch the sandbox's error itself. In games that release 0.5 publishes, each refusal that the sandbox raises is uncatchable from the start. Stored games keep catching them, since one that probes for `Function` while it loads would otherwise stop its world at the upgrade.
Dropping CommonJS would have ended little more, since ES modules can catch the same errors, and documented games use it.

## What is left

A missing global, a write to a frozen object and a breach of strict mode are raised by QuickJS, and look like any other `ReferenceError` or `TypeError`. Making all those uncatchable would break code that catches its own. A `DisposableStack` can also catch an uncatchable error. The manual states the limit.

Some probes that release 0.3 ran are refused at the publish: an absent package that is asked for through `module.parent.require` or an alias of `require`, and `require.resolve("./p.js")` beside `require("./p")`.

## Test

`a_package_cannot_catch_what_only_the_sandbox_raises_in_a_file_that_it_requires` and `a_package_may_ask_whether_another_is_installed_or_whether_it_runs_in_node`, in `crates/script/tests/logic/imports.rs`. `a_package_cannot_catch_the_sandboxs_own_refusals` there covers a file that catches its own.

## Cost

A package that catches a required file's own `RangeError` is refused, as on release 0.3. So is one that probes for `Function` in a `try`, even if its fallback would have been right.
