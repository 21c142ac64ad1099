# libraries-5: The README's recipe for `restore(saved)` leaves the client offline, with old rows that count as ready

**Status:** fixed

## How it showed

An independent tester of the client libraries (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE, and probably only a mistake of the document. **It takes:** plain use.

**The promise.** `clients/typescript/README.md`: "To resume in a new client, subscribe as the old one did, in the same order, and then call `restore(saved)`."

**What was seen.** After exactly those steps, `ready` resolved and `hasResult` was true, but 15 s later the state was `"offline"` and the row still had its saved value.
`5_restore_as_documented_stays_offline.py` showed it in 4 runs of 4. The control, which also calls `goOnline()`, held.

**The cause.** `Client.restore` in `clients/typescript/src/client.ts` goes offline and stays so. Only its comment says that.

**Elsewhere.** `Client.Restore` in C# and `Core::restore` in Rust behave alike. The same README says of a result that a subscription "has none after `restore()`", which is true only without an argument that fits.

**A fix.** Let `restore` go online again if the client was online, or add `goOnline()` to the recipe. The script holds with either.

## Fix

It was a plain slip of the README, so only that has changed: its recipe now ends with `goOnline()`. All three libraries say at `restore` that it goes offline, and their tests go online after it.

## Test

`clients/typescript/test/application.test.ts` follows that recipe.

## Cost

None.
