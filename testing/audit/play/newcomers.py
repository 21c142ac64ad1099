"""Players whose first act on a connection is to call their own row, which only `onConnect` makes or puts online.

They are on no tape. Each visit is noted with its attempts, and no call is sent twice: a new attempt has a new number.
"""

import asyncio
import json
import time
from contextlib import closing, suppress
from itertools import count, islice
from urllib.parse import urlsplit

from websockets.asyncio.client import connect

from .client import LOST
from .cluster import PATIENCE_S
from .door import call
from .player import jwt

FIRST_KEY = 9_000_001
THRONG_KEY = FIRST_KEY - 1
GUEST_EVERY = 4  # Far below the limit on new guests.
VISITS = 3
ATTEMPT_S = 5
RETRY_S = 0.2
WATCH_S = 1
AT_THE_DOOR = 20  # A gateway that has just started has no links yet, and only a group that waits for it finds that.
AT_ONCE = 30  # On each gateway, which allows 32.
IN_A_ROW = 100


class Newcomer:
    def __init__(self, key, credential, visits, random):
        self.key, self.credential, self.visits, self.random = key, credential, visits, random

    async def visit(self, url, linger=None):
        """Keeps to one gateway until a call has run, and so is among the first there when that has been down."""
        visit = {"began": time.time(), "session": self.random.getrandbits(52), "attempts": []}
        is_eager, was_down = self.random.random() < 0.5, False
        while "ended" not in visit and time.time() < visit["began"] + PATIENCE_S:
            try:
                options = {"subprotocols": ["zonedb.v2.json"], "max_queue": None, "open_timeout": ATTEMPT_S}
                async with connect(url, proxy=None, close_timeout=1, **options) as socket:
                    attempt = {"number": len(visit["attempts"]) + 1, "opened": time.time(), "was_down": was_down}
                    attempt["url"] = url
                    visit["attempts"].append(attempt)
                    await asyncio.wait_for(self.attempt(socket, visit["session"], attempt, is_eager), ATTEMPT_S)
                    if "position" in attempt["got"]:
                        visit["ended"] = attempt["answered"]
                        if linger:
                            await linger()
                    url = attempt["got"].get("url", url)
            except LOST as loss:
                was_down |= isinstance(loss, ConnectionRefusedError)
            if "ended" not in visit:
                await asyncio.sleep(RETRY_S)
        self.visits.append(visit | {"key": self.key})

    async def attempt(self, socket, session, attempt, is_eager):
        """An eager call goes right behind the hello, and any other as soon as the welcome has come."""

        async def send_call():
            attempt["sent"] = time.time()
            await socket.send(json.dumps(call("stamp", number=attempt["number"])))

        hello = {"type": "hello", "credential": self.credential, "session": session, "redirected": True}
        await socket.send(json.dumps(hello | {"connection": attempt["number"]}))
        if is_eager:
            await send_call()
        while (message := json.loads(await socket.recv()))["type"] not in ("answer", "goodbye", "redirect"):
            if message["type"] == "welcome":
                self.key, self.credential = self.key or message["caller"], self.credential or message["credential"]
                if not is_eager:
                    await send_call()
        attempt |= {"answered": time.time(), "got": message}

    async def live(self, urls, over):
        """It comes back just as its lease ends, or well after that."""
        for _ in range(VISITS):
            await self.visit(self.random.choice(urls))
            if await is_set_within(over, self.random.choice([self.random.uniform(9.8, 11), 13])):
                return


async def is_set_within(event, seconds):
    with suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), seconds)
    return event.is_set()


async def goes_down(url):
    """Whether the gateway refuses a silent connection or hangs up on it, long before a hello is due."""
    address = urlsplit(url)
    try:
        async with asyncio.timeout(WATCH_S):
            reader, writer = await asyncio.open_connection(address.hostname, address.port)
            with closing(writer):
                await reader.read()
    except OSError as loss:
        return isinstance(loss, ConnectionError)
    return True


async def keep_coming(urls, secret, random, period_s, over):
    """A new player in each period, and a group at any gateway that dies, until `over` is set. Returns the visits."""
    visits, keys = [], count(FIRST_KEY)

    async def gather_at(url):
        while not await is_set_within(over, RETRY_S / 10):
            if await goes_down(url):
                group = [Newcomer(key, jwt(secret, key), visits, random) for key in islice(keys, AT_THE_DOOR)]
                await asyncio.gather(*(newcomer.visit(url) for newcomer in group))

    async with asyncio.TaskGroup() as lives:
        for url in urls:
            lives.create_task(gather_at(url))
        for key in keys:
            identity = (key, jwt(secret, key)) if key % GUEST_EVERY else (None, "")
            lives.create_task(Newcomer(*identity, visits, random).live(urls, over))
            if await is_set_within(over, period_s):
                break
    return visits


async def throng(cluster, random):
    """One new player has many connections at once, and beside them many more in a row. Returns the visits."""
    urls, visits, others_are_done = cluster.gateway_urls[:3], [], asyncio.Event()
    player = Newcomer(THRONG_KEY, jwt(cluster.env["ZONEDB_JWT_SECRET"], THRONG_KEY), visits, random)
    served = asyncio.Semaphore(0)

    async def linger():
        served.release()
        await others_are_done.wait()

    staying = asyncio.gather(*(player.visit(url, linger) for url in urls * AT_ONCE))
    with suppress(TimeoutError):  # The check then finds the visit that never ended.
        async with asyncio.timeout(PATIENCE_S + 2 * ATTEMPT_S):
            for _ in urls * AT_ONCE:
                await served.acquire()
        for turn in range(IN_A_ROW):
            await player.visit(urls[turn % len(urls)])
            if "ended" not in visits[-1]:
                break
    others_are_done.set()
    await staying
    return visits
