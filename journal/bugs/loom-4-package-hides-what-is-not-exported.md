# loom-4: A package hides what the game fails to export

**Status:** fixed

**Class:** lost data

**Found by:** an independent tester of publishes (a model).

**How it showed:** Two of a game's files exported `buy`, each made by a package's helper, and the game silently had neither. A package's migration that was imported and not exported never ran, and `--drop` deleted the column that it was to save.

**Cause:** A declaration was excused if any frame of its stack was in `node_modules`, and a package's file whose import TypeScript had dropped was never run.

**Fix:** A declaration is excused if its outermost frame is a package's, or if the game exports another declaration of the same call into a package. Without the second case, `export const { buy } = makeShop()` would be refused for the `sell` that it leaves out. Neither case excuses a clash of names. The check reads the exports of every file that `export *` passes on to the entry file, and refuses a declaration whose name has not arrived there. That also finds two packages that export one name. The check reads 64 frames, since the usual ten do not reach the outermost. It runs every idle file that one of the game's own files imports.

**Cost:** A package's file that is imported only for its types is run once at a publish, and its unexported ticks, hooks and migrations are refused.

**Test:** `what_the_game_declares_through_a_package_must_be_exported` and `a_packages_migration_that_is_imported_must_be_exported` in `crates/script/tests/logic/unexported.rs`. `a_name_that_two_files_pass_on_is_refused_whoever_has_declared_it` there covers the clashes. All were seen to fail without the fix. The finder's script holds unchanged, also with its flag.
