# `whole_world.toml` on separate machines

## The question

On one machine, frames now take 40% of the bytes, and a gateway behind edges costs 110 to 130 µs a player-second.
[On separate machines](scale-with-edges.md) the limits were packets, bytes and links, which loopback does not have, and even 30,000 players missed the bounds with edges.

Do 30,000 players now meet the bounds of `whole_world.toml` over TLS on separate machines, and on how many cores? If they do, do 120,000 meet them at as many players a core?
If they do not, which stage of a call has the time? One machine cannot tell, and cannot hold 120,000 players with their bots.

The smallest cluster for the first part has 43 cores. The next size is run only if this one is near its bounds.
