"""A crowd on one server that never reads, while it is owed several times the memory that slow sockets may hold."""

import asyncio
import base64
import json
import os
from contextlib import asynccontextmanager, suppress
from random import Random

from websockets.asyncio.client import connect

from .client import LOST, Client, Tape
from .cluster import CannotRun
from .player import jwt

CRIERS = {"gateway": 3_000_000, "edge": 3_001_000}
LISTENERS, QUERIES_EACH = 100, 8
CRIES, CRY_BYTES, CRY_EVERY_S = 150, 16 * 1024, 0.1
SPOT = {"x": 4, "y": 4}


async def listen_deafly(url, credential):
    websocket = await connect(url, subprotocols=["zonedb.v2.json"], ping_interval=None, max_size=None, proxy=None)
    await websocket.send(json.dumps({"type": "hello", "credential": credential, "redirected": True}))
    for id in range(1, QUERIES_EACH + 1):
        area = {"min": {"x": 0, "y": 0}, "max": {"x": 5 + id, "y": 5}}
        await websocket.send(json.dumps({"type": "subscribe", "id": id, "query": "city", "args": area}))
    snapshots = 0
    while snapshots < QUERIES_EACH:
        message = json.loads(await websocket.recv())
        if message["type"] in ("goodbye", "redirect"):
            raise CannotRun(f"one of the crowd was sent away: {message}")
        snapshots += sum(section["fresh"] for section in message.get("sections", []))
    websocket.transport.pause_reading()
    return websocket


@asynccontextmanager
async def deaf_crowd(server):
    cluster = server.cluster
    secret, url = cluster.env["ZONEDB_JWT_SECRET"], server.url
    key = CRIERS[server.role]
    crier = Client(cluster.urls, jwt(secret, key), Tape(os.devnull), Random(0))
    crying, memory = asyncio.create_task(crier.run()), [server.resident_bytes()]
    async with asyncio.timeout(30):
        crowd = await asyncio.gather(*(listen_deafly(url, jwt(secret, key + 1 + i)) for i in range(LISTENERS)))
        while not crier.answered:
            crier.call("join", at=SPOT)
            await asyncio.sleep(0.5)
    yield
    for cry in range(CRIES):
        crier.call("say", payload=base64.b64encode(crier.random.randbytes(CRY_BYTES)).decode(), ttl=1)
        for websocket in crowd[cry % 10 :: 10]:
            with suppress(*LOST):
                await websocket.send('{"type":"ping"}')
        memory.append(server.resident_bytes())
        await asyncio.sleep(CRY_EVERY_S)
    cluster.note("crowd", crier=key, copies=LISTENERS * QUERIES_EACH, memory=memory)
    crying.cancel()
    for websocket in crowd:
        websocket.transport.abort()
