#!/usr/bin/env python3
"""A guest who has used up its subscriptions gets a second burst by connecting again, in binary, with a made-up history.

With --control the second connection names the true history.
"""

import json

from door import CONTROL
from launcher import Stage, WebSocket, World, judge, now, require
from wire.encodings import Binary

GAME = """
import { query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const near = query({}, (q) => q.from(player).within(5).of({ x: 9, y: 9 }));
"""


def use_up(door, **hello):
    """The welcome, and how many subscriptions got their snapshots."""
    link, encoding = WebSocket(door, Binary.subprotocol), Binary()

    def ask(is_wanted, *messages):
        for data in encoding.ready(*messages):
            link.send(data, encoding.opcode)
        while True:
            require(data := link.receive(now() + 20), "no answer")
            for message in filter(is_wanted, map(json.loads, encoding.decode(bytes(data)))):
                return message

    welcome = ask(lambda it: it["type"] == "welcome", {"type": "hello", "connection": 1} | hello)
    is_result = lambda it: it["type"] == "subscription_failed" or any(each["fresh"] for each in it.get("sections", ()))
    for id in range(1, 400):
        last = [{"type": "unsubscribe", "id": id - 1}] * (id > 1)
        if (answer := ask(is_result, *last, {"type": "subscribe", "id": id, "query": "near", "args": {}}))["type"] != "frame":
            require(answer["error"]["code"] == "limit", answer)
            return welcome, id - 1
    require(False, "too slow to meet the rate")


def check():
    with Stage() as stage:
        world = World(stage).found(GAME, zones="1x1")
        door = world.gateway("--guests", "on")
        began = now()
        welcome, first = use_up(door, credential="", session=1)
        _, second = use_up(door, credential=welcome["credential"], session=2, history=welcome["history"] + (not CONTROL))
        allowed = 64 + 10 * (now() - began)
        return first + second <= allowed + 2, f"{first} and {second} subscriptions were served, where the limit allows {allowed:.0f} in all"


judge(check)
