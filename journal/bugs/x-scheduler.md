# x-scheduler: A gateway does not notice every kind of lateness

**Status:** fixed

## How it showed

A reviewer of the repository and its history (a model) listed two ways in which streams fell behind without a limit (L1): a crowd with costly queries and few calls, and frames that wait for a starved edge.

## Cause

A gateway's only answer to lateness was to refuse calls, and only above 1,000 a second. It also took a wait for an edge's link for a client that does not read.

## Fix

Every stream's lateness is measured whatever the rate of calls, and a late one is cut ([ending-overload.md](../ending-overload.md)).
A wait for the link is now told apart from a full socket (`Input::AwaitsLink`). It counts both for that cut and for refusing calls.

## Test

In `crates/gateway/tests/gateway/crowds/overload.rs`: `a_gateway_with_too_many_clients_sheds_some_and_takes_none_meanwhile`, which has no calls, and `a_wait_for_an_edge_makes_a_client_late_and_a_wait_for_its_own_socket_does_not`.

## Cost

The clients of a starved edge have calls refused and are shed. They lose their connections if every gateway turns them away.
