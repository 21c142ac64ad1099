# disks-12: A gateway kept talking to a replaced node's old process

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) cut a node off from the other nodes but not from a gateway, and replaced it. Once the replacement had taken its writers back, no call to them committed for 30 s, while `zonedb status --check` passed.

## Cause

A new address counted only for the next dial. The old process answered pings, so its link never ended, and only nodes can tell that a process is superseded.

## Fix

While its way to a node is a link that it dialled at another address than the map's, a gateway, backup agent or command also dials the listed one, and changes over when that answers.

Closing the links to a former address would have missed a gateway that starts later, with the old process among its seeds. Dropping the old way at once would have cut off a command from a moved node that only a seed leads to.

At first commands changed over too, and a test of staging worlds then failed in 15 of 18 runs: a command whose `--join` named a copy went on to the live nodes, which the copy's map still listed. Keeping commands at their seeds caused [seals-7](seals-7-commands-keep-to-a-replaced-process.md), whose file has the present rule.

## Test

`messages_go_to_the_process_at_a_nodes_listed_address_although_an_older_one_still_answers`, in `crates/net/tests/links.rs`.

## Cost

A seed that is spelled otherwise than on the map gets a second connection.
