# The identity of ticks, start hooks and migrations

## The problem

Zones and rows record by name which of these functions they have had. Five bugs came from that: a renamed migration or start hook ran again, a moved world forgot the deleted ones, a move ran a renamed tick twice, and a tick that came back was paid for its absence.

## The design

A game has a `FunctionHistory`, which takes cluster version 4. `Operator::publish` leaves it out below that version.

| Part | What it answers |
|---|---|
| `since` | Which publish introduced a tick. Last turns are stored under `name:number`, so a tick that returns finds none |
| `retired` | Which functions earlier games had, each with a checksum of its text |
| `spent_hooks` | Which start hooks ran in the world that this one was moved from |
| `handler_aliases` | Which names renamed handlers have given up. Their timers and messages still run |

A new function is refused, unless the operator names it, if the same publish removes one of its kind, or if a removed one had its text. The first test needs no stored record, so it works before `finalize`.

## The options that lost

None of these was built or measured.

- **A `.was()` for functions.** It is a new feature, and does nothing for the developer who forgets it, which is the bug.
- **The text as the identity.** Mending a faulty migration changes its text, and two functions from one factory share theirs. So the text only raises a doubt, and a name settles it.
- **Keying a tick's last run by its introduction too.** A tick that went and came back within a day would then pay that day twice. Only the last turns, from which `elapsed` counts, use the new identity.
- **Having every zone meet every game.** A stopped zone and a row in transit cannot.
- **Keeping the history in a game's signatures,** under names that no struct has. Release 0.5 could read that, but the shard would need the script crate to get at it.
- **Listing the spent functions on an export's lines.** A table without rows has no line, and would forget its migrations. They have a file of their own.

## What is left

A function that is deleted, and later added with both another name and another text, is taken for new. Nothing can tell it from one that is.
