# outside-6: A `require` gets an ES module in place of the CommonJS file

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. A package got `{ default: ... }` in place of its limits, and let 1,000 through. Another tester found it too, as leads-13.

## Cause

A `require` was resolved as an import, and a package's `x.ts` was preferred to the `x.js` that it named.

## Fix

A `require` tries the condition `require` and the field `main` first. Packages and CommonJS files prefer JavaScript to TypeScript.

## Test

`a_require_gets_the_commonjs_form_of_a_package` in `crates/script/tests/logic/imports.rs`.

## Cost

A package that is both imported and required is published in both its forms.
