"""What is done to a local cluster. Each fault is a context: it begins on entry, and is undone on exit."""

import asyncio
import os
import shutil
import signal
import time
from contextlib import asynccontextmanager, suppress
from functools import partial
from http.client import HTTPConnection

from .cluster import until

SCRUB_EVERY_S = 1


@asynccontextmanager
async def killed(server):
    server.kill()
    yield
    server.start()


@asynccontextmanager
async def stopped(server):
    server.process.terminate()
    await asyncio.to_thread(server.process.wait)
    yield
    server.start()


@asynccontextmanager
async def paused(server):
    server.process.send_signal(signal.SIGSTOP)
    yield
    server.process.send_signal(signal.SIGCONT)


@asynccontextmanager
async def switched(on, off, server):
    server.switch(on)
    yield
    server.switch(off)


@asynccontextmanager
async def powerless(*servers):
    await asyncio.gather(*(server.lose_power() for server in servers))
    yield
    for server in servers:
        server.kill()
    for server in servers:
        server.start()


@asynccontextmanager
async def wiped(node):
    async with killed(node):
        shutil.rmtree(node.data)
        yield


@asynccontextmanager
async def restored(node):
    """Comes back with the folder that it had a few seconds before it died, and so has forgotten what it promised."""
    copy = node.data.with_suffix(".copy")
    async with paused(node):
        await asyncio.sleep(0.05)
        await asyncio.to_thread(shutil.copytree, node.data, copy)
    await asyncio.sleep(3)
    async with wiped(node):
        copy.rename(node.data)
        yield


@asynccontextmanager
async def damaged(node):
    """Comes back with a bit flipped in the middle of what each of its larger files holds."""
    async with killed(node):
        flip_bits(node)
        yield


def flip_bits(node):
    for path in list(node.data.rglob("*")):
        with suppress(FileNotFoundError):
            if path.is_file() and (middle := len(path.read_bytes().rstrip(b"\0")) // 2) > 2048:
                with open(path, "r+b") as file:
                    byte = os.pread(file.fileno(), 1, middle)[0]
                    os.pwrite(file.fileno(), bytes([byte ^ 1]), middle)


@asynccontextmanager
async def rotting(node):
    """The same damage while it runs. Its scrub must find that, and a later start and scrub must find none."""
    cluster, http = node.cluster, node.cluster.spare.pop(0)

    async def restart(*flags):
        node.process.terminate()
        await asyncio.to_thread(node.process.wait)
        node.start(*flags)
        await asyncio.sleep(3 * SCRUB_EVERY_S)
        await until(cluster.is_whole)

    async def damage_found():
        return await asyncio.to_thread(metric, http, "zonedb_damage_found_total")

    await restart("--scrub-every", SCRUB_EVERY_S, "--http", http)
    await asyncio.to_thread(flip_bits, node)
    yield
    found = await until(damage_found)
    await asyncio.sleep(4 * SCRUB_EVERY_S)
    await until(cluster.is_whole)
    await restart("--scrub-every", SCRUB_EVERY_S, "--http", http)
    cluster.note("scrub", server=node.name, found=found, found_again=await damage_found())


def metric(address, name):
    connection = HTTPConnection(address, timeout=30)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


@asynccontextmanager
async def skewed(seconds, server):
    """Its wall clock jumps, and later jumps back."""
    began = time.time()
    server.skew(seconds)
    yield
    server.skew(0)
    server.cluster.note("skew", role=server.role, seconds=seconds, began=began)


@asynccontextmanager
async def replaced(node):
    """Stays away until its replicas are being rebuilt elsewhere."""
    async with killed(node):
        yield
        await asyncio.sleep(node.REPAIR_AFTER_S + 2)


@asynccontextmanager
async def powerless_after(line, *servers):
    """Disks that are slow or full, and then a power cut: whatever was acknowledged without being synced is gone."""
    for server in servers:
        if server.data.exists():
            server.switch(line)
    await asyncio.sleep(2)
    async with powerless(*servers):
        yield


@asynccontextmanager
async def tempted(lagging, witness, forgetful):
    """Leaves a majority that has missed acknowledged calls: one node was cut off, and one has lost its disk."""
    async with cut_off("both")(lagging):
        await asyncio.sleep(2)
        witness.process.send_signal(signal.SIGSTOP)
        async with wiped(forgetful):
            pass
    yield
    await asyncio.sleep(2)
    witness.process.send_signal(signal.SIGCONT)


def cut_off(direction):
    return partial(switched, f"isolate {direction}", "isolate off")
