# plugs-3: A tagged template's raw text gained a backslash

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. The raw text `</script>` was stored with a backslash. Metered built-ins had lost their `name` and `length`, and arrow functions that use `this` their `name`.

## Cause

The printer escapes that text for web pages, and our wrappers hid the functions inside them.

## Fix

A placeholder hides the text from the printer. The wrappers carry the names and lengths over.

## Test

`compiling_and_metering_change_no_raw_text_name_or_length`, in `crates/script/tests/logic`.

## Cost

Making a named arrow function that uses `this` takes two more calls.
