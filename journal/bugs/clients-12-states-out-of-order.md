# clients-12: Listeners heard the states in the wrong order

**Status:** fixed

## How it showed

If one listener went offline on hearing "live", the next heard "offline" and then "live".

## Cause

The second change was emitted in the middle of the first.

## Fix

A change that a listener causes is emitted once every listener has heard the one before.

## Test

In `clients/typescript/test/truth.test.ts`: "every listener hears the states in order, also if one of them changes the state".

## Cost

None.

## Review

An independent review had a listener go offline and online again, twice, on hearing "live". Both listeners heard the same states in the same order.
