"""A client as docs/protocol.md describes one, which writes down all that it sends and gets."""

import asyncio
import json
import logging
import socket
import time
from contextlib import suppress
from typing import NamedTuple

from websockets.asyncio.client import connect
from websockets.exceptions import WebSocketException

from wire.encodings import Json

SILENCE_S = 2
LINGER_S = 1
SHUN_S = 10
REMEMBER_S = 60
LEAD_US = 20 * 10**6
RECEIVE_BUFFER_BYTES = 32 * 1024  # Small, so that a gateway soon feels a client that does not read.
LOST = (OSError, TimeoutError, WebSocketException)

# asyncio warns of each write to a TLS connection that has been cut, and the audit cuts thousands.
logging.getLogger("asyncio").addFilter(lambda record: record.msg != "SSL connection is closed")


class Bookmark(NamedTuple):
    """A token, and the subscriptions that had results after its frame."""

    token: str | None = None
    subscriptions: dict = {}
    frontier: dict = {}


class Tape:
    """The record of one identity: a line for each connection opened, and for each message."""

    def __init__(self, path):
        self.file = open(path, "w")

    def write(self, connection, kind, text):
        self.file.write(f'{{"time":{time.time():.3f},"connection":"{connection}","{kind}":{text}}}\n')


class Client:
    """One session. `trick` tells the checker how its credential or its first token is not honest."""

    def __init__(self, urls, credential, tape, random, bookmark=Bookmark(), trick=None, encoding=Json):
        self.urls, self.credential, self.tape, self.random = urls, credential, tape, random
        self.bookmark, self.trick, self.encoding = bookmark, trick or {}, encoding
        self.session = random.getrandbits(52)
        self.wanted = dict(bookmark.subscriptions)
        self.unanswered, self.answered = {}, {}
        self.connections = self.calls = 0
        self.last_id = max(self.wanted, default=0)
        self.history = self.clock_offset_us = self.link = None
        self.deaf_until = self.away_until = 0
        self.born, self.silence_s, self.failed_at = 0, SILENCE_S, {}
        self.born_unknown = self.resent_up_to = 0
        self.on_frame = lambda frame: None
        self.on_answer = lambda call, answer: None
        self.renew = None  # Gives each connection a new JWT, and says when that stops being accepted.

    def summary(self):
        return {"session": self.session, "wanted": list(self.wanted)}

    def twin(self, bookmark, trick=None, credential=None):
        """Another session of the same player, on the same tape."""
        return Client(self.urls, credential or self.credential, self.tape, self.random, bookmark, trick, self.encoding)

    def has_reached(self, ends):
        _, subscriptions, frontier = self.bookmark
        return subscriptions.keys() == self.wanted.keys() and all(at >= ends.get(s, 0) for s, at in frontier.items())

    def call(self, name, **args):
        if self.clock_offset_us is None:
            return
        self.calls += 1
        born = self.next_birth()
        self.unanswered[self.calls] = {"type": "call", "number": self.calls, "name": name, "args": args, "born": born}
        self.send_call(self.unanswered[self.calls])

    def next_birth(self):
        now = int(time.time() * 1e6) + self.clock_offset_us
        last_unanswered = next(reversed(self.unanswered.values()), {}).get("born", 0)
        self.born = max(self.born if self.born < now + LEAD_US else 0, now, last_unanswered, self.born_unknown)
        return self.born

    def send_call(self, call):
        self.send(call | {"settled_below": next(iter(self.unanswered))})

    def subscribe(self, query, **args):
        self.last_id += 1
        self.wanted[self.last_id] = {"query": query, "args": args}
        self.send({"type": "subscribe", "id": self.last_id, **self.wanted[self.last_id]})
        return self.last_id

    def unsubscribe(self, id):
        del self.wanted[id]
        self.send({"type": "unsubscribe", "id": id})

    def send(self, message):
        if self.link:
            self.link.send(message)

    def leave(self, away_s=0, linger=True):
        """Goes to another gateway. The old connection lingers, so that the two race with the same calls."""
        if self.link and not self.link.over.done():
            self.away_until = time.monotonic() + away_s
            self.link.linger_s = LINGER_S if linger else 0
            self.link.over.set_result({"type": "left"})

    def next_url(self, last, ending):
        if "url" not in ending:
            others, long_ago = [url for url in self.urls if url != last] or self.urls, time.monotonic() - REMEMBER_S
            if ending.get("type") == "left":
                return self.random.choice(others)
            sound = [url for url in others if self.failed_at.get(url, long_ago) <= long_ago]
            return self.random.choice(sound) if sound else min(others, key=self.failed_at.get)
        return last if time.monotonic() < self.failed_at.get(ending["url"], -SHUN_S) + SHUN_S else ending["url"]

    async def run(self):
        ending, url = {}, None
        async with asyncio.TaskGroup() as links:
            while True:
                url = self.next_url(url, ending)
                self.connections += 1
                self.link = Link(self, url)
                if self.renew:
                    self.credential, self.link.opening["expires"] = self.renew()
                self.greet(redirected="url" in ending)
                links.create_task(self.link.run())
                ending = await self.link.over
                self.link = None
                code = ending.get("error", {}).get("code")
                if code in ("protocol", "unauthorized"):
                    return
                if not ending or code not in (None, "expired"):
                    self.failed_at[url] = time.monotonic()
                if "url" not in ending:
                    await asyncio.sleep(self.random.uniform(0, 0.1))
                while time.monotonic() < self.away_until:
                    await asyncio.sleep(0.1)

    def greet(self, redirected):
        hello = {"type": "hello", "credential": self.credential, "session": self.session, "redirected": redirected}
        hello |= {"connection": self.connections, "answered": self.answered}
        hello |= {name: value for name, value in [("token", self.bookmark.token), ("history", self.history)] if value}
        self.send(hello)
        for id in self.bookmark.subscriptions.keys() - self.wanted.keys():
            self.send({"type": "unsubscribe", "id": id})
        for id in self.wanted.keys() - self.bookmark.subscriptions.keys():
            self.send({"type": "subscribe", "id": id, **self.wanted[id]})
        self.resent_up_to = self.calls
        for call in self.unanswered.values():
            self.send_call(call)

    def settle(self, call, answer):
        self.on_answer(call, answer)
        if "position" in answer:
            shard = str(answer["shard"])
            self.answered[shard] = max(self.answered.get(shard, 0), answer["position"])
        elif answer["outcome"] == "unknown" or answer["number"] <= self.resent_up_to:
            self.born_unknown = max(self.born_unknown, call.get("born", 0))

    def hear(self, message):
        match message["type"]:
            case "welcome":
                self.history, self.clock_offset_us = message["history"], message["time"] - int(time.time() * 1e6)
            case "frame":
                held = {} if message["reset"] else self.bookmark.subscriptions
                held = held | {s["subscription"]: self.link.asked.get(s["subscription"]) for s in message["sections"]}
                held = {id: query for id, query in held.items() if id not in message["ended"]}
                self.bookmark = Bookmark(message["token"], held, message["frontier"])
                self.trick = {name: how for name, how in self.trick.items() if name == "bad_credential"}
                self.on_frame(message)
            case "answer":
                self.settle(self.unanswered.pop(message["number"], {}), message)
            case "subscription_failed":
                self.leave()  # It is still wanted, so the next gateway is asked.
            case "redirect" | "goodbye":
                self.link.over.set_result(message)


class Link:
    """One connection. Once it is `over` the client takes no notice of it, but it is still recorded."""

    def __init__(self, client, url):
        self.client, self.url = client, url
        self.name = f"{client.session}.{client.connections}"
        self.asked = dict(client.bookmark.subscriptions)
        self.opening = {"url": url, "session": client.session} | client.trick
        self.outbox, self.linger_s, self.encoding = asyncio.Queue(), LINGER_S, client.encoding()
        self.over = asyncio.get_running_loop().create_future()

    def send(self, message):
        if message["type"] == "subscribe":
            self.asked[message["id"]] = {"query": message["query"], "args": message["args"]}
        self.outbox.put_nowait(json.dumps(message))

    async def run(self):
        with suppress(*LOST):
            websocket = await asyncio.wait_for(self.open(), self.client.silence_s)
            self.client.tape.write(self.name, "opened", json.dumps(self.opening))
            writer, reader = asyncio.create_task(self.write(websocket)), asyncio.create_task(self.read(websocket))
            try:
                await asyncio.wait([reader, self.over], return_when=asyncio.FIRST_COMPLETED)
                await asyncio.wait_for(reader, self.linger_s)
            finally:
                writer.cancel()
                reader.cancel()
                websocket.transport.abort()
        if not self.over.done():
            self.over.set_result({})

    async def open(self):
        websocket = await connect(
            self.url,
            subprotocols=[self.encoding.subprotocol],
            compression=None,
            ping_interval=None,
            max_size=None,
            proxy=None,
        )
        websocket.transport.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES
        )
        return websocket

    async def write(self, websocket):
        with suppress(*LOST):
            while True:
                try:
                    async with asyncio.timeout(5):
                        text = await self.outbox.get()
                except TimeoutError:
                    text = '{"type":"ping"}'
                data = await self.encoding.encode(text)
                self.client.tape.write(self.name, "sent", text)
                await websocket.send(data)

    async def read(self, websocket):
        with suppress(*LOST):
            while True:
                await asyncio.sleep(0)  # A backlog on one connection must not starve the others.
                while time.monotonic() < self.client.deaf_until:
                    await asyncio.sleep(0.1)
                async with asyncio.timeout(self.client.silence_s):
                    texts = self.encoding.decode(await websocket.recv())
                for text in texts:
                    self.client.tape.write(self.name, "got", text)
                    if not self.over.done():
                        self.client.hear(json.loads(text))
