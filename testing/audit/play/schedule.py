"""Each trial by name: what is done, to whom, and what the documents let it cost."""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from typing import NamedTuple

from .crowd import deaf_crowd
from .edges import renewed, stranding
from .faults import (
    cut_off,
    damaged,
    killed,
    paused,
    powerless,
    powerless_after,
    replaced,
    restored,
    rotting,
    skewed,
    stopped,
    switched,
    tempted,
    wiped,
)
from .flood import flooded, flooded_by_a_guest
from .forgetting import forgotten
from .reshaping import added, drained, published, published_before, published_during, without_directory
from .returning import returning, started_alone

LONG = (7,)  # Longer than any bound, so that undoing a fault cannot be what meets one.


class Trial(NamedTuple):
    fault: Callable
    victims: Callable  # A method of Choice.
    cost: str  # See check/waits.py.
    holds_s: tuple = (0.5, 2, *LONG)


class Choice:
    """Chooses victims by the cluster's status."""

    def __init__(self, cluster, status, random):
        self.cluster, self.status, self.random = cluster, status, random
        nodes = {node.address: node for node in cluster.nodes}
        self.by_id = {node["id"]: nodes[node["address"]] for node in status["nodes"]}

    def replicas(self):
        """A busy zone's writer, and then its followers."""
        led = [zone for zone in self.status["zones"] if zone["writer"] in self.by_id]
        zone = self.random.choice(sorted(led, key=lambda zone: -zone["load"])[:8])
        return [self.by_id[id] for id in (zone["writer"], *zone["followers"]) if id in self.by_id]

    def writer(self):
        return self.replicas()[:1]

    def followers(self):
        return self.replicas()[1:]

    def two(self):
        return self.three()[:2]

    def three(self):
        replicas = self.replicas()
        return self.random.sample(replicas, len(replicas))

    def machine_of(self, node):
        return [other for other in self.cluster.nodes if other.machine == node.machine]

    def largest_machine(self):
        return max(map(self.machine_of, self.cluster.nodes), key=len)

    def node_and_other_machine(self):
        node, other = self.two()
        return [node, *self.machine_of(other)]

    def writer_twice(self):
        return self.writer() * 2

    def gateway(self):
        return self.gateways()[:1]

    def two_gateways(self):
        return self.gateways()[:2]

    def gateways(self):
        """The fullest first. The status has a line for each thread."""
        clients = Counter()
        for thread in self.status["gateways"]:
            clients[thread["url"]] += thread["clients"] or 0
        return sorted(self.cluster.gateways, key=lambda gateway: -clients[gateway.url])

    def edge(self):
        return [self.random.choice(self.cluster.edges)]

    def edges(self):
        return list(self.cluster.edges)

    def host(self):
        """An edge, and the gateways and nodes on its machine."""
        [edge] = self.edge()
        return [server for server in self.cluster.servers if server.machine == edge.machine]

    def directory(self):
        return [node for node in self.cluster.nodes if node.hosts == "directory"]

    def directory_and_writer(self):
        return self.directory() + self.writer()

    def directory_and_gateway(self):
        return self.directory() + self.gateway()

    def nodes(self):
        return list(self.cluster.nodes)

    def all(self):
        return list(self.cluster.servers)


def each(fault):
    @asynccontextmanager
    async def together(*servers):
        async with AsyncExitStack() as stack:
            for server in servers:
                await stack.enter_async_context(fault(server))
            yield

    return together


@asynccontextmanager
async def stopped_together(*servers):
    """Every process gets its SIGTERM at the same moment, as when a machine shuts down."""
    async with AsyncExitStack() as stack:
        await asyncio.gather(*(stack.enter_async_context(stopped(server)) for server in servers))
        yield


disk_full = partial(switched, "disk_full on", "disk_full off")

TRIALS = {
    "node killed": Trial(killed, Choice.writer, "failover"),
    "node stopped": Trial(stopped, Choice.writer, "nothing"),
    "node paused": Trial(paused, Choice.writer, "failover"),
    "node powerless": Trial(powerless, Choice.writer, "failover"),
    "node cut off": Trial(cut_off("both"), Choice.writer, "failover"),
    "node deaf": Trial(cut_off("in"), Choice.writer, "failover"),
    "node mute": Trial(cut_off("out"), Choice.writer, "failover"),
    "node wiped": Trial(wiped, Choice.writer, "failover"),
    "node restored": Trial(restored, Choice.writer, "failover"),
    "node damaged": Trial(damaged, Choice.writer, "failover"),
    "node replaced": Trial(replaced, Choice.writer, "failover"),
    "node out of disk": Trial(disk_full, Choice.writer, "failover"),
    "node short of disk": Trial(
        partial(switched, "disk_cramped on", "disk_cramped off"), Choice.writer, "failover", LONG
    ),
    "node with a slow disk": Trial(partial(switched, "slow_disk 300", "slow_disk 0"), Choice.writer, "failover"),
    "node with a slow network": Trial(partial(switched, "slow_net 200", "slow_net 0"), Choice.writer, "failover"),
    "machine of several nodes wiped": Trial(each(wiped), Choice.largest_machine, "failover", LONG),
    "gateway killed": Trial(killed, Choice.gateway, "resume"),
    "gateway stopped": Trial(stopped, Choice.gateway, "resume"),
    "gateway paused": Trial(paused, Choice.gateway, "resume"),
    "gateway cut off": Trial(cut_off("both"), Choice.gateway, "resume"),
    "gateway deaf": Trial(cut_off("in"), Choice.gateway, "resume"),
    "gateway mute": Trial(cut_off("out"), Choice.gateway, "resume"),
    "two gateways paused": Trial(each(paused), Choice.two_gateways, "resume"),
    "all gateways killed": Trial(partial(stranding, each(killed)), Choice.gateways, "anything", LONG),
    "edge killed": Trial(killed, Choice.edge, "resume"),
    "edge stopped": Trial(stopped, Choice.edge, "resume"),
    "edge paused": Trial(paused, Choice.edge, "resume"),
    "edge cut off": Trial(partial(stranding, cut_off("both")), Choice.edge, "resume", LONG),
    "certificate renewed": Trial(renewed, Choice.edges, "nothing", (3,)),
    "host killed": Trial(each(killed), Choice.host, "resume"),
    "host stopped": Trial(stopped_together, Choice.host, "resume"),
    "host paused": Trial(each(paused), Choice.host, "resume"),
    "host powerless": Trial(powerless, Choice.host, "resume"),
    "host cut off": Trial(each(cut_off("both")), Choice.host, "resume"),
    "two nodes killed": Trial(each(killed), Choice.two, "outage", LONG),
    "two nodes paused": Trial(each(paused), Choice.two, "outage", LONG),
    "two followers cut off": Trial(each(cut_off("both")), Choice.followers, "outage", LONG),
    "two followers out of disk": Trial(each(disk_full), Choice.followers, "outage", LONG),
    "directory stopped": Trial(powerless, Choice.directory, "nothing", (12,)),
    "node paused, with no directory": Trial(
        partial(without_directory, paused), Choice.directory_and_writer, "failover", LONG
    ),
    "gateway killed, with no directory": Trial(
        partial(without_directory, killed), Choice.directory_and_gateway, "resume", LONG
    ),
    "gateway started, with no directory": Trial(started_alone, Choice.directory_and_gateway, "resume", (14,)),
    "node added": Trial(added, Choice.writer, "failover"),
    "gateway added": Trial(added, Choice.gateway, "nothing"),
    "node drained": Trial(drained, Choice.writer, "failover"),
    "node lost while it is drained": Trial(drained, Choice.writer_twice, "failover"),
    "machine lost during a drain": Trial(drained, Choice.node_and_other_machine, "failover"),
    "game published": Trial(published, Choice.writer, "nothing", (0.1,)),
    "game published, with a node down": Trial(partial(published_during, killed), Choice.writer, "failover"),
    "game published, with a node cut off": Trial(partial(published_during, cut_off("both")), Choice.writer, "failover"),
    "game published, with a gateway paused": Trial(partial(published_during, paused), Choice.gateway, "resume"),
    "game published, with an edge paused": Trial(partial(published_during, paused), Choice.edge, "resume"),
    "game published, with a host killed": Trial(partial(published_during, each(killed)), Choice.host, "resume"),
    "game published, and the directory lost": Trial(partial(published_before, powerless), Choice.directory, "nothing"),
    "game published, and all powerless": Trial(partial(published_before, powerless), Choice.all, "anything"),
    "node damaged while it runs": Trial(rotting, Choice.writer, "failover", (0.1,)),
    "node's clock 4 s ahead": Trial(partial(skewed, 4), Choice.writer, "nothing", LONG),
    "node's clock an hour ahead": Trial(partial(skewed, 3600), Choice.writer, "nothing", LONG),
    "all nodes' clocks an hour ahead": Trial(each(partial(skewed, 3600)), Choice.nodes, "anything", LONG),
    "node's clock 9 s ahead": Trial(partial(skewed, 9), Choice.writer, "nothing", LONG),
    "node's clock 9 s behind": Trial(partial(skewed, -9), Choice.writer, "nothing", LONG),
    "gateway's clock 9 s ahead": Trial(partial(skewed, 9), Choice.gateway, "nothing", LONG),
    "gateway's clock an hour behind": Trial(partial(skewed, -3600), Choice.gateway, "nothing", LONG),
    "a row forgets its sessions": Trial(forgotten, Choice.gateway, "nothing", (0.1,)),
    "a guest's flood": Trial(flooded_by_a_guest, Choice.gateway, "nothing", (0.1,)),
    "flood": Trial(flooded, Choice.gateway, "anything", (0.1,)),
    "crowd that does not read": Trial(deaf_crowd, Choice.gateway, "nothing", (0.1,)),
    "crowd that does not read, at an edge": Trial(deaf_crowd, Choice.edge, "nothing", (0.1,)),
    "three nodes tempted to forget": Trial(tempted, Choice.three, "anything"),
    "players come back to paused nodes": Trial(returning, Choice.nodes, "anything", (6,)),
    "all powerless": Trial(powerless, Choice.all, "anything"),
    "all powerless, on slow disks": Trial(partial(powerless_after, "slow_disk 300"), Choice.all, "anything"),
    "all powerless, on full disks": Trial(partial(powerless_after, "disk_full on"), Choice.all, "anything"),
}
SHORT = ["node paused", "gateway killed", "node restored", "node cut off", "node wiped", "all powerless"]
SHORT += ["two nodes killed", "game published, with a node cut off", "host paused", "edge stopped"]
