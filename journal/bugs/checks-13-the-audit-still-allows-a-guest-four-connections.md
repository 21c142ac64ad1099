# checks-13: The audit still allows a guest four connections for each thread of a gateway

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`1edac06` made `one_connection_too_many` in `audit/play/door.py` open four connections for each thread and one more, and accept the closing of any older one. The limit now holds for the whole gateway again, but the audit was not put back.
It would pass a gateway that counted by thread. Open five connections, as it did at first.

## Fix

No fix has been tried yet.

## Test

None yet.
