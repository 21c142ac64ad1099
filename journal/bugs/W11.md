# W11: A reply that throws leaves the two sides of an exchange at odds

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. If a `.replied()` throws, the two sides of an exchange disagree until an operator acts. A timer or hook that throws counts as having run.

The promises concerned: K2, C9; documented.

## What is left to try

The request has committed in another zone, where players have seen it and later transactions may rest on it. So only the game can undo it.
Running `.returned()` after the `.replied()` would break C11, and would undo the wrong side. Waiting for a publish, as at a limit, would break C11's promise that an exchange ends once its zones are running, and C9 says that a timer which throws has fired.

## Test

`the_two_sides_of_an_exchange_agree_although_its_reply_throws`, in `crates/shard/tests/shard/shortfalls.rs`, is expected to fail.
