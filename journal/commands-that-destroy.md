# Commands that destroy

A sheet that had only its headings deleted all 200 rows of a shared table, and one without its column of prices set every price to the default.
`share --check` said of both that they fitted. That was as documented, since a shared table comes to hold exactly its file's rows. It is still a loss that nobody asked for.

The rule now is that a command destroys only what its command line names, or what it has itself written and can write again.

## The audit

We read every verb, and every call in the workspace that writes, renames or removes a file.

| Command | What it could destroy | Verdict |
|---|---|---|
| `share` | All rows of a table, all values of a column or of a struct's field | **Fixed:** `--discard` |
| `dev`, at a save of `shared-tables.json` | The same | **Fixed:** it refuses, and names the `share` command |
| `export` | An earlier export, another world's export, and a designer's `shared-tables.json` if the folder was the game's. It also left the file of a dropped table beside rows of a later moment, and an interruption mixed two moments | **Fixed:** see below |
| `generate` | Any file that `--out` named, such as the game's `index.ts`, and a `Bindings.cs` that somebody had written | **Fixed:** it overwrites only a file with its own comment, which every release has written |
| `dev`, at each publish | A `page/bindings.ts` that somebody had written | **Fixed** by the same rule |
| `dev` with Driftmere | `page/` in the folder that `--data` names | **Fixed:** the page is unpacked under a name of ours |
| `dev`, otherwise | Nothing. It cannot drop a table, never empties a world, and a handler that it breaks loses no message | Safe |
| `init` | Nothing. It refuses if any of its files or folders exists. `.zonedb` holds only generated types | Safe |
| `load` | Nothing. A key that has a row refuses the whole file. `--accounts drop` and `release` are the operator's words | Safe |
| `publish` | Tables, columns and handlers, each only if `--drop` or `--break-handlers` names it. A migration is the game's own code | Safe |
| `found`, `restore` | Nothing. Both need empty nodes. `--empty-shard` names what it gives up | Safe |
| `dead-letters` | Letters, only with `--clear`, and only once they are on a disk or have been read | Safe |
| `drain` | Replicas, only after they have moved | Safe |
| `finalize` | The way back, which is all that it is for | Safe |
| `node` | In its data folder, only files under names of its own. A damaged log is set aside | Safe |
| `test`, `status`, `log`, `commands`, `call`, `subscribe`, `backup verify` | They write no file | Safe |

The backup agent's expiry, `stop-waiting` and `adopt` have entries of their own.

## When a share needs a flag

| Option | Why not |
|---|---|
| Any deletion needs it | Removing a line is how a designer removes a ware. A flag that is always given protects nothing |
| A prompt | Shares run in CI and in `zonedb dev` |
| Only an empty table or column | A sheet that was saved with a filter on keeps 3 of 200 rows, and passes |
| Compare values: a column that ends up all default | It refuses a designer who has typed `false` into the last row that was on sale |
| **What the file leaves out,** if that is everything, or over 10 and over half | Chosen |

The flag names each table or column, as `publish --drop` does, so a script that always gives one name does not cover another accident.
The judgement is made on the very rows that the upload is conditional on, so a change in between cannot slip past it. Smaller losses are listed, with or without `--check`.

Not covered: a row is given a default that a publish has changed as a cell of its own. A file that spells out that default in every row therefore counts as leaving the column out, and needs the flag.
Fields of structs inside lists and enums are not compared.

## An export into a used folder

Refusing every used folder was the first idea. But exporting one world to one folder again and again is how scripts poll a world and make nightly dumps, and our own tests do it in a dozen places.
All of them would have added `--replace`, and been as unsafe as before. So a record in the folder names the world and its files, and those move to a numbered subfolder.
That costs disk until somebody deletes them, and the command says so each time. Files that the record does not list refuse the export, since moving a designer's file away would be a surprise too.
