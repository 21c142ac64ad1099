"""What an operator does to a local cluster, as contexts like those of faults.py. Each notes what came of it."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

from .cluster import until
from .faults import killed, wiped
from .game import publish


async def entry_of(server):
    """What `zonedb status` says of a node, or of a gateway's fullest thread."""
    status = await server.cluster.status() or {"nodes": [], "gateways": []}
    entries = {node["address"]: node for node in status["nodes"]}
    threads = sorted(status["gateways"], key=lambda thread: thread["clients"] or 0)
    entries |= {thread["url"].removeprefix("ws://"): thread for thread in threads}
    return entries.get(server.address, {})


@asynccontextmanager
async def added(peer):
    """One more of its kind joins for good. A node shares its machine, and clients are not told of a gateway."""
    server, share = peer.cluster.add(peer.role, peer.machine), "replicas" if peer.role == "node" else "clients"
    yield

    async def has_a_share():
        return (await entry_of(server)).get(share)

    peer.cluster.note("added", server=server.name, has_a_share=await until(has_a_share))


async def drain(node):
    returned = await node.cluster.tool("zonedb", "drain", node.address) is not None
    node.cluster.note("drained", server=node.name, returned=returned, replicas=(await entry_of(node)).get("replicas"))


@asynccontextmanager
async def drained(node, *lost):
    """The `lost` nodes go with their disks as it begins, and stay away to its end. Then its own disk is thrown away."""
    draining = asyncio.create_task(drain(node))
    await asyncio.sleep(1)
    async with AsyncExitStack() as away:
        for other in lost:
            await away.enter_async_context(wiped(other))
        yield
        await draining
        if node not in lost:
            await away.enter_async_context(wiped(node))
            await asyncio.sleep(1)

    async def undo():
        return await node.cluster.tool("zonedb", "drain", "--undo", node.address) is not None

    await until(undo)


@asynccontextmanager
async def published(node):
    """The next edition, which must reset only those who have the query that it redefines."""
    yield
    await publish(node.cluster)


@asynccontextmanager
async def published_during(fault, *victims):
    """The victims miss it, and come back to rows, letters and tokens of an edition that they do not know."""
    async with fault(*victims):
        publishing = asyncio.create_task(publish(victims[0].cluster))  # It waits for a node that seems to be there.
        await asyncio.sleep(2)
        yield
    await publishing


@asynccontextmanager
async def published_before(fault, *victims):
    """The fault comes while the edition is spreading."""
    await publish(victims[0].cluster)
    async with fault(*victims):
        yield


@asynccontextmanager
async def without_directory(fault, first, second, *victims):
    """Two of the directory's three nodes are down from before the fault until after it."""
    async with killed(first), killed(second):
        await asyncio.sleep(2)
        async with fault(*victims):
            yield
        await asyncio.sleep(2)
