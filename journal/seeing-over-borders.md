# Seeing over borders

## The problem

A transaction saw only its own zone, so an NPC was blind to a player three metres away. An arena that guessed at its neighbours by messages sent 2,325 of them for 7 collisions.
The remedy had to add no global order, make no zone wait, and cost nothing in a game that does not use it.

## Who sends what

| Design | Why not, or why |
|---|---|
| A writer opens a feed of each neighbour, as a gateway does | A feed filters by table. An update does not say where its row is, so a feed cannot filter changes by area. Each zone would decode all the changes of eight others, and the node would need the gateway's mirrors |
| Copies travel in envelopes | They would be logged and synced on both sides, and would pile up behind a neighbour that is down. Nobody needs an old copy |
| The source's writer pushes the rows near each border, from memory | Chosen. It has each row's whole value at hand, so it can filter exactly, and nothing is stored |

We built only the last. For a reach of 12 m and zones of 256 m, it sends 0.2 copies of an average change, where feeds would send 8.

A change waits in the writer until it has committed, so a copy is always the neighbour's state at one committed position. An update names the position that it follows.
Committed positions mean the same on every replica, so no term or epoch is needed: a deposed writer's update is either old, and ignored, or right.

Nothing is acknowledged. A heartbeat every 250 ms shows a gap, and the cure for any gap is a snapshot of the strip. A writer that hears nothing asks all three of the neighbour's nodes, so this needs none of the couriers' guessing.
The heartbeats of an idle world of 1,024 zones raised the use of its three nodes from 0.058 to 0.092 cores in all, on a shared host.

## Each row once

A row that crosses a border is in neither zone for two commits. If copies had only resident rows, a wolf would lose its prey at every border. So a zone's rows include those in transit from it, and a writer
sends its update before the acknowledgement that lets the source release the row. A row can then be in two copies at once. Its trail already counts its journeys, so the copy with more is the newer.
The newer may be out of reach or deleted, so updates also say which envelopes have arrived ([promises-4](bugs/promises-4-search-finds-an-older-version.md)).

## What is logged

Followers copy effects, so these reads need no log to be correct. But positions alone would let the checker verify almost nothing. A transaction therefore also logs each search that read a neighbour, as its circle and a checksum of
what it found, in about 20 bytes. The checker works out every such search again from the logs (T3), for any game. A search that stays inside its zone logs nothing.
The simulator finds two planted bugs: uncommitted changes shown to a neighbour, and a crossing row that is found twice.

The arena under bots, with 12 players in nine zones of 16 m and every server killed in turn, made about 7,000 such searches in a run. It sent 1,638 requests and replies for 685 meals over borders.

## Not covered

- Reading a neighbour adds no need and raises no stamp. So a client, or a restored backup, can have a wolf's turn without the prey's step that caused it.
- A new writer has no copies for a round trip, and its first ticks may see nothing over the border. Making it wait would make a zone wait for another.
- A row that moves between two neighbours of the reader can be missing from both copies for as long as their updates are apart.
- Whole rows are sent, so a large row that often changes near a border is costly.
