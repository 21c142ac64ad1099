# apps-8: The C# client plays on as a guest that it could not store

**Status:** fixed

## How it showed

An independent tester of the clients (a model) let the player's disk refuse writes for two seconds. The new guest earned gold, and was another player at the next start.

## Cause

`Client.KeepGuest` passed the exception to the error handler and went on.

## Fix

The client stops with the reason before the application hears of the guest, as the TypeScript client does. A renewed credential that cannot be stored is still only reported. The stored one stays good for the rest of the rotation, and is renewed again at the next start.

## Test

`PlayFullStorage` in `clients/csharp/Tests~/Renewals.cs`.

## Cost

A game that wants to play without a storage must set `GuestStorage` to null.
