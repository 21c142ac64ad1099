# access-9: An edge that was taken over could read and act for the clients that a gateway forwards

**Status:** fixed

## How it showed

Someone with only the edge secret dialled one gateway under the id of another. It was sent the frames of a player whom that other gateway forwarded, and made the player give its gold away.

## Cause

Gateways proved only the edge secret to each other, a dialler names its own id, and the newest link becomes the route to an id. Every edge is told the gateways' ids.

## Fix

One bit of a process's id now says whether it is a gateway. A dialler with such an id must prove a key that is derived from the cluster's secret, which edges do not have. The ids of real edges are random and are told only to gateways.

## Test

`edges::hostile::the_edge_secret_does_not_let_an_edge_take_the_name_of_a_gateway`.

## Cost

The handshake between gateways has changed.

## Review

An independent review read the handshake and `may_say`, and found no way to speak for another id: a message must name the process that its link has proved, and a dialler cannot be a gateway.

The script that first showed the bug had stopped running, because it named version 8 of the handshake. With only that number changed, it finds the bug fixed. With the old number it still shows the bug on `501c02f`.
