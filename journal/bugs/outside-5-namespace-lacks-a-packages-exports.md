# outside-5: `import * as` of a CommonJS package lacks its exports

**Status:** fixed

## How it showed

An independent tester of what zonedb is built on (a model) found it on real processes, by comparing games with Node 20. `rules.MOST` was `undefined`, so 1,000 passed a limit of 10.

## Cause

The module made of a CommonJS file exported only the names that were written as `exports.name` or imported by name.

## Fix

`import * as` and `export * as` are bound to an object that is made from `module.exports` once the file has run. A named import that the file lacks is refused, and so is an `export * from` that would leave out a name.

## Test

`every_import_of_a_commonjs_file_has_its_exports_or_is_refused` in `crates/script/tests/logic/imports.rs`.

## Cost

A file that imports CommonJS is compiled once more at the publish.
