# Structs and enums

## The problem

A published game that we compared with has lists of structs and enums throughout its schema. zonedb had only flat columns, so such data had to be packed into bytes by hand, with no check and no migration.

A publish rewrites no row, and packed arguments wait in timers, messages, tokens and clients' queues. So a packed value must keep its meaning under every later version of the game, and under an earlier one too.

## How a value is packed

These sizes are worked out from the formats. Only the last was built. The struct is `{ item, count }` with a key of 3 bytes and a small count, and the enum is `"common"`.

| | A struct | An enum | After a publish |
|---|---|---|---|
| Names in every value | 18 bytes | 8 bytes | Always safe, and logs can be read without a schema |
| By position in the declaration | 6 | 2 | Reordering or removing anything silently changes old values |
| **Stable numbers, with a bit for each field present** | 7 | 3 | Safe, if no number is ever given to another name |

A struct is therefore packed exactly as a row is, and it reuses the row's code for defaults, checks and migration. The registry that already numbers parameters for ever
([signatures.md](signatures.md)) numbers fields too.

## What the numbers belong to

Our first plan numbered both fields and variants by where the type is used, such as `player.stats`. That is wrong for variants: a filter compares a query's argument with a column, and the two
would have had different numbers for one name. Numbering by the type's name fails differently, since renaming a type would renumber the arguments that are under way.

So a field is numbered by its place of use, and a variant by its name alone, across the whole world. A type's name is used only in generated bindings, and can change freely.

## When versions meet

- **Old code, new value.** A row can arrive at a node that does not have the new game yet. Messages and timers wait for that game, but calls do not. An unknown column is harmless, because an update is a patch.
  A struct is written back whole, so an unknown field would be lost. The run therefore fails when it reads one. Making all calls wait instead would have changed how existing games behave.
- **Old client, new value.** A gateway can forward a new variant before it has the game that names it. Clients show it under the empty name. The types that a query shows are part of its fingerprint,
  so the publish resets the query and the right value follows. The same reset gives cached rows the default of a new field.
- **Equality.** A field that has its default may be present or absent, so equal structs can have different bytes. Indexes and filters are refused on them, and allowed on enums without fields.

## Not covered

- A change to one field sends and logs the whole column.
- A call cannot return a struct, because results have no declared type.
- `zonedb log` shows the structs in a message's payload by field number, as it shows the payload's own parameters.
- A list of structs whose fields are all absent takes 2 bytes an item, and much more as JavaScript or JSON. A run is bounded by its 32 MiB and its 250 ms. A JSON frame can be many times as long as its binary form, but is written a slice at a time.
