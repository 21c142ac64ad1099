# access-23: An edge secret could equal the admin token, the JWT secret or the signing secret

**Status:** fixed

## How it showed

A gateway started with each of the three, so an edge that was taken over could publish a game or sign in as anyone.

## Cause

The edge secret was compared only with the cluster's secret.

## Fix

A gateway compares it with every other kind, at the start and at each change of the secrets file, by the same function.

## Test

`set_up::an_edge_secret_must_differ_from_every_other_secret`, and two more cases in `rotating::a_faulty_file_changes_nothing_and_is_reported_without_its_secrets`.

## Cost

None.

## Review

An independent review put the shared secret second in both lists of a secrets file, and the gateway refused to start. A config file uses only the first secret of a list, so a later one there opens nothing.
