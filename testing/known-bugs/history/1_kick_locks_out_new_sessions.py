#!/usr/bin/env python3
"""A3, L3: after a kick, a healthy zone turns a player's new sessions away as if it could not be reached.

The player has had 17 sessions in the last ten seconds, one after another. It is kicked, and `onAdmit` accepts it throughout.
With --control it has had two sessions.
"""

import json
import time

from launcher import CannotRun, Stage, WebSocket, World, judge, jwt, now, require
from world_kit import CONTROL

GAME = """
import { call, onAdmit, onConnect, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const door = onAdmit(player, (ctx) => {});
export const hello = onConnect(player, (ctx) => { if (!ctx.get(player, ctx.key)) ctx.insert(player, { id: ctx.key, at: { x: 5, y: 5 } }); });
export const kick = call(player, { who: t.key() }, (ctx) => ctx.kick("sign in again")).addressedTo("who");
"""
KICK_EVERY, SECONDS = 8, 30


class Player(WebSocket):
    """`greeting` is the welcome or the goodbye that answered its hello."""

    def __init__(self, world, port, key, **hello):
        super().__init__(port, seconds=20)
        self.number, self.heard = 0, []
        self.say(type="hello", credential=jwt(key, world.secrets["jwt-secret"]), **hello)
        self.greeting = self.wait("welcome", "goodbye")

    def say(self, **message):
        self.send(json.dumps(message).encode())

    def wait(self, *types, seconds=30):
        deadline = now() + seconds
        while text := self.receive(deadline):
            self.heard.append(message := json.loads(text))
            if message["type"] in types:
                return message
        raise CannotRun(f"no {types} came in {seconds} s, after {str(self.heard[-1:])[:300]}")

    def call(self, name, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=name, args=args, settled_below=self.number)
        return self.wait("answer")


def check():
    with Stage() as stage:
        world = World(stage).found(GAME)
        port = world.gateway()
        master = Player(world, port, 2)
        for session in range(1, 3 if CONTROL else 18):
            visitor = Player(world, port, 1, session=session, connection=1)
            require(visitor.greeting["type"] == "welcome", f"session {session} got {visitor.greeting}")
            visitor.socket.close()
        began, kicks, refusals, session = now(), 0, [], 100
        while now() < began + SECONDS:
            if now() >= began + kicks * KICK_EVERY:
                require(master.call("kick", who=1)["outcome"] == "committed", "the kick did not commit")
                kicks += 1
            session += 1
            greeting = Player(world, port, 1, session=session, connection=1).greeting
            if greeting["type"] == "welcome":
                break
            refusals.append(greeting["error"])
            time.sleep(0.2)
        if len(refusals) < 3:
            return True, f"a new session was welcomed {now() - began:.1f} s after the kick"
        story = f"{len(refusals)} new sessions in a row were refused for {now() - began:.0f} s, through {kicks} kicks"
        return False, f"{story}, while the zone committed: {refusals[-1]}"


judge(check)
