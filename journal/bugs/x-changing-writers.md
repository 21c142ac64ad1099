# x-changing-writers: Dead gateways counted as running while the directory kept changing writers

**Status:** fixed

## How it showed

A developer (a model) saw the short audit fail. After a power cut of all machines and three more changes of the directory's writer, `zonedb status --check` said for minutes that four of seven gateways had stopped. The world had only ever had three at once.

## Cause

This is inferred from the nodes' logs. A node took a gateway to have run if the directory still listed it 30 s later. But each new writer gives every gateway a new lease of 10 s, so the dead ones stayed listed for longer, beside their successors.

## Fix

The 30 s count only while one node stays the directory's writer. By reading, a node that wins three terms in a row, each within a lease, could still cause the same false alarm for five minutes.

## Test

`a_dead_gateway_that_changing_writers_keep_on_the_map_is_not_missed`, in `crates/node/src/gateway_roster.rs`.

## Cost

After a change of the directory's writer, a node needs another 30 s to count a gateway that it never hears itself.
