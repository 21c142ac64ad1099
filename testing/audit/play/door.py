"""Knocks on a well server in ways that docs/protocol.md says it must turn away, and notes each error's code."""

import asyncio
import base64
import json
from contextlib import AsyncExitStack, asynccontextmanager
from itertools import cycle, islice

from websockets.asyncio.client import connect
from websockets.exceptions import ConnectionClosed

from .cluster import PATIENCE_S
from .player import jwt

FIRST_KEY = 5_000_000
RELOADER, RELOADS = FIRST_KEY - 1, 40
PAIRED = range(RELOADER - 4, RELOADER)  # On one gateway or on two, and the older or the newer is closed.
GUEST_CONNECTIONS = 4
WORLD = {"min": {"x": 0, "y": 0}, "max": {"x": 512, "y": 256}, "kinds": []}


class HandedOver(Exception):
    pass


@asynccontextmanager
async def knock(url, credential, **more):
    """A connection and its first message. It says that it was redirected, in order to be served where it lands."""
    async with connect(url, subprotocols=["zonedb.v2.json"], max_size=None, max_queue=None, proxy=None) as socket:
        hello = {"type": "hello", "credential": credential, "redirected": True} | more
        await socket.send(json.dumps({"type": "ping"} if credential is None else hello))
        yield socket, json.loads(await socket.recv())


async def verdict(socket, message):
    """The code of the error that the message gets, or "taken"."""
    try:
        await socket.send(json.dumps(message))
    except ConnectionClosed:
        pass  # Its goodbye may still be read.
    try:
        while True:
            got = json.loads(await socket.recv())
            if "error" in got:
                return got["error"]["code"]
            if got["type"] == "redirect":
                raise HandedOver(got["url"])
            if got["type"] == "answer" or any(section["fresh"] for section in got.get("sections", [])):
                return "taken"
    except ConnectionClosed:
        return "closed"


async def verdicts(url, credential, messages, pause_s=0):
    """It begins again wherever it is handed over to."""
    try:
        async with knock(url, credential) as (socket, first):
            if "error" in first:
                return [first["error"]["code"]]
            return [await asyncio.sleep(pause_s, await verdict(socket, message)) for message in messages]
    except HandedOver as elsewhere:
        return await verdicts(*elsewhere.args, credential, messages, pause_s)


async def one_connection_too_many(url, credential, gateways):
    """Some gateway must get one more than its limit. Returns what became of the older ones, and of each of the newest."""
    async with AsyncExitStack() as stack:
        count = GUEST_CONNECTIONS * gateways + 1
        sockets = [(await stack.enter_async_context(knock(url, credential)))[0] for _ in range(count)]
        await asyncio.sleep(1)
        are_open = [await verdict(socket, call()) == "taken" for socket in sockets]
        older, newest = are_open[:-GUEST_CONNECTIONS], are_open[-GUEST_CONNECTIONS:]
        return ["taken" if is_open else "closed" for is_open in (all(older), *newest)]


def call(name="unwind", **more):
    return {"type": "call", "number": 1, "name": name} | more


def subscribe(id, query, **args):
    return {"type": "subscribe", "id": id, "query": query, "args": args}


def unsigned(token):
    header = base64.urlsafe_b64encode(b'{"alg": "none"}').decode()
    return f"{header}.{token.split('.')[1]}."


async def stay_through_reloads(cluster, reloaded):
    """Keeps one connection until it is cancelled, while many more of the same player's come and go."""
    credential = jwt(cluster.env["ZONEDB_JWT_SECRET"], RELOADER)
    async with knock(cluster.urls[0], credential) as (socket, _):
        await verdict(socket, call())
        for url in islice(cycle(cluster.urls), RELOADS):
            async with knock(url, credential):
                await asyncio.sleep(0.02)
        cluster.note("stays", key=RELOADER)
        reloaded.set()
        while True:
            await socket.send('{"type":"ping"}')
            await asyncio.sleep(1)


async def stay_on_one_of_two(cluster, key, closed):
    """Opens two connections of a session that does not count them, closes one, and keeps the other until cancelled."""
    credential = jwt(cluster.env["ZONEDB_JWT_SECRET"], key)
    async with AsyncExitStack() as stack:
        sockets = []
        for number, url in enumerate([cluster.urls[0], cluster.urls[-1 if key & 2 else 0]], 1):
            socket, _ = await stack.enter_async_context(knock(url, credential, session=1))
            await verdict(socket, call(number=number))
            sockets.append(socket)
        await sockets.pop(key & 1).close()
        cluster.note("stays", key=key)
        closed.set()
        while True:
            await sockets[0].send('{"type":"ping"}')
            await asyncio.sleep(1)


async def try_the_door(cluster, url):
    secret, member_key = cluster.env["ZONEDB_JWT_SECRET"], FIRST_KEY - 100 * cluster.urls.index(url)
    async with knock(url, "") as (_, welcome):
        guest, key, now_us = welcome["credential"], welcome["caller"], welcome["time"]
    member, nobodies = jwt(secret, member_key), list(range(FIRST_KEY + 1, FIRST_KEY + 1026))
    processes = {line["url"] for line in (await cluster.status())["gateways"]}  # A line is a thread.
    gateways = len(processes) if url in cluster.edge_urls else 1  # An edge may use them all, even for one session.
    cities = [subscribe(id, "city", **WORLD) for id in range(1, 10)]
    knocks = {
        "another guest's key": verdicts(url, guest.replace(str(key), str(key ^ 1)), [call()]),
        "a JWT without a signature": verdicts(url, unsigned(member), [call()]),
        "no hello": verdicts(url, None, []),
        "a number that does not rise": verdicts(url, member, [call(), call()]),
        "an id in use": verdicts(url, member, [subscribe(1, "inventory")] * 2),
        "an unknown member": verdicts(url, member, [call(nmae="")]),
        "an unknown query": verdicts(url, member, [subscribe(1, "everything")]),
        "a hook as a call": verdicts(url, member, [call("come")]),
        "a word for a number": verdicts(url, member, [call("wrap", args={"ms": "soon"})]),
        "a birth in an hour": verdicts(url, member, [call(born=now_us + 3600 * 10**6)]),
        "1,025 keys": verdicts(url, member, [subscribe(1, "follow", players=nobodies)]),
        "288 zones": verdicts(url, member, cities, pause_s=0.2),
        "129 keys of a guest": verdicts(url, "", [subscribe(1, "follow", players=nobodies[:129])]),
        "96 zones of a guest": verdicts(url, "", cities[:3], pause_s=1),
        "33 subscriptions of a guest": verdicts(url, "", [subscribe(id, "inventory") for id in range(1, 34)], 0.11),
        "too many connections of a guest": one_connection_too_many(url, guest, gateways),
    }
    async with asyncio.timeout(PATIENCE_S):
        cluster.note("door", codes=dict(zip(knocks, await asyncio.gather(*knocks.values()))))
