# access-4: One burst of requests from a guest closes a zone's border for a minute

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A guest sent 4,000 calls, each of which asks for a search of 3,000 rows in the next zone, and left. An honest player who then crossed that border was in transit for 56 to 59 s, and all its calls were refused meanwhile. The guest can repeat that for ever, and a signed-in player can queue many times as many.
This breaks "a server shares each zone's time equally between its callers" (`docs/game-api.md`, "A busy zone"). The same search as a direct call delays nobody.
The call is cheap and is admitted at once. Its handler's time is charged to no caller (`Work::Background` in `crates/node/src/scheduler.rs`), and the one queue between two zones makes arriving rows wait behind it. `Transaction::overloads` in `crates/shard/src/moves.rs` bounds that queue only in bytes.
Charge a message's time to the caller in its `origin`, and decline that caller's calls while it has more than a little work waiting in queues.

## Fix

No fix has been tried yet.

## Test

[`access/requests_close_border.py`](../../known-bugs/access/requests_close_border.py), which is expected to fail.
