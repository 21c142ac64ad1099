//! Runs a game's TypeScript.
