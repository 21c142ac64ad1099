# streams-3: In a world that was rolled back, a token from the lost history can on rare occasions look valid

**Status:** open

## How it showed

The author of [exact cuts](../exact-cuts.md) (a model) found it by reasoning. It has not been shown.

## Cause

A token is refused if the transactions at its positions have later stamps than it could have seen. A closing takes the stamp that was asked for, which may be an earlier one.

## Fix

None has been tried.

## Test

None shows it.
