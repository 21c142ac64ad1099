# ops-6: `at` in a config file overrides the flag `--before-publish`

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG, minor. **Takes:** plain use. It was a lead of tools.
- **Promise:** OP14 (flags override the file), BK8.
- **Seen:** `restore --before-publish 2` succeeds, and gives the rows as version 2 has spoilt them.
- **Cause:** a config key is a default, which `conflicts_with` does not count, and `When::target` (`crates/zonedb/src/backup/mod.rs`) prefers `at`. By reading, `from-folders` in a file overrides `--from` likewise.
- **Last release:** has it too.

## Fix

For every verb, a key of the config file gives way to a flag or variable that conflicts with it, and two keys that conflict are an error. The conflicts are those that the flags declare.

The test found that `restore --from-folders` also took `--at` and `--before-publish`, and ignored them. Its conflict named a group of flags that was empty. It now refuses them.

## Test

`a_key_gives_way_to_a_flag_that_conflicts_with_it` in `crates/zonedb/src/config.rs`. The tester's script failed without the fix, and holds.

## Cost

A config file with two conflicting keys for the verb that is run is refused.
