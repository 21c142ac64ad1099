# sockets-13: The guide's purchase answers one payment with `refund` and then with `delivered`

**Status:** fixed

**Class:** wrong answer

Found by an independent tester of the clients and the front door (a model).

## How it showed

A player paid for the order that it was about to get. The first report was refunded, and a second, after the order was made, was delivered.

## Cause

`settle` recorded nothing when it answered `refund`, and the client chooses the payment's reference.

## Fix

`settle` keeps a row for each refused payment with its player, and looks there first. It creates a player that does not exist yet, so that this row has an owner. After a restore only the provider knows of later refunds, so the backend reports no payment that has been refunded.

## Cost

A refused payment takes a row until the game deletes it.

## Test

`crates/zonedb/tests/cluster/purchase.rs` reports a refunded payment again once an order fits it. It failed without the fix. The finder's script holds.
