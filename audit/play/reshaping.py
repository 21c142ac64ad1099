"""What an operator does to a local cluster, as contexts like those of faults.py. Each notes what came of it."""

import asyncio
import shutil
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from .cluster import until
from .faults import killed, wiped

GAME = Path(__file__).resolve().parents[2] / "games/driftmere"


async def entry_of(server):
    """What `zonedb status` says of a node or a gateway."""
    status = await server.cluster.status() or {"nodes": [], "gateways": []}
    entries = {node["address"]: node for node in status["nodes"]}
    entries |= {gateway["url"].removeprefix("ws://"): gateway for gateway in status["gateways"]}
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
    """The same game as a new version, which must reset nobody."""
    copy = node.cluster.folder / "game"
    shutil.copytree(GAME, copy)
    with open(copy / "index.ts", "a") as source:
        source.write("\nexport const edition = call(player, {}, () => 2);\n")
    yield
    node.cluster.note("published", returned=await node.cluster.tool("zonedb", "publish", copy) is not None)


@asynccontextmanager
async def without_directory(fault, first, second, *victims):
    """Two of the directory's three nodes are down from before the fault until after it."""
    async with killed(first), killed(second):
        await asyncio.sleep(2)
        async with fault(*victims):
            yield
        await asyncio.sleep(2)
