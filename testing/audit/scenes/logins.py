"""The queue of logins, in a world whose only gateway thread cannot keep up."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator

from stage import Player, World, expect, scene

from launcher import Stage, WebSocket, eventually, jwt, now, require

GAME = """
import { call, query, t, table } from "zonedb";
export const player = table({ id: t.key() });
export const soldier = table({ id: t.key(), at: t.position(), squad: t.key().indexed(), hp: t.u32() });
const anywhere = (ctx) => ({ x: ctx.random() * 99, y: ctx.random() * 99 });
export const muster = call(player, {}, (ctx) => {
  for (let n = 0; n < 4000; n++) ctx.insert(soldier, { at: anywhere(ctx), squad: n % 200, hp: 1000000 });
});
export const march = call(player, { squad: t.key() }, (ctx, { squad }) => {
  for (const { id } of ctx.find(soldier, "squad", squad)) ctx.update(soldier, id, { at: anywhere(ctx) });
});
export const wounded = query({ below: t.u32() }, (q, { below }) =>
  q.from(soldier).where("hp", "<", below).inside({ x: 0, y: 0 }, { x: 99, y: 99 }));
"""


class Newcomer(WebSocket):
    """It says hello and does not wait."""

    def __init__(self, port: int, credential: str, **hello: str) -> None:
        super().__init__(port, seconds=30)
        self.heard: list[dict] = []
        self.send(json.dumps({"type": "hello", "credential": credential, "queue": True} | hello).encode())

    def last(self, kind: str) -> dict | None:
        self.send(b'{"type": "ping"}')
        while message := self.receive(now() + 0.001):
            self.heard.append(json.loads(message))
        return next((message for message in reversed(self.heard) if message["type"] == kind), None)

    def is_queued(self) -> bool:
        require(eventually(lambda: self.last("queued") or self.last("welcome"), 60), f"a hello gets {self.heard}")
        return not self.last("welcome")


@contextlib.contextmanager
def marching(scouts: list[Player]) -> Iterator[None]:
    """Each scout moves ten squads a second, and every move is held against all their filters."""
    stop = threading.Event()

    def march() -> None:
        while not stop.wait(0.1):
            for n, scout in enumerate(scouts):
                scout.number += 1
                scout.say(type="call", number=scout.number, name="march", args={"squad": (n + scout.number) % 200})
                while scout.fill(now() + 0.0001):
                    while scout.receive(0):
                        pass

    thread = threading.Thread(target=march)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@scene("L6")
def newcomers_wait_in_order_while_the_world_is_full(stage: Stage) -> None:
    world = World(stage).found(GAME)
    port, secret = world.gateway(), world.secrets["jwt-secret"]
    resident, *scouts = (world.player(port, key) for key in range(1, 122))
    resident.call("muster")
    resident.say(type="subscribe", id=1, query="wounded", args={"below": 1})
    token = resident.wait(lambda message: message.get("sections"))["token"]
    resident.socket.close()
    for n, scout in enumerate(scouts):
        for id in range(1, 64):
            scout.say(type="subscribe", id=id, query="wounded", args={"below": 64 * n + id})
    time.sleep(5)
    queue: list[Newcomer] = []

    def is_in_order() -> bool:
        """The last is asked first, so a welcome that is on its way cannot make the order seem wrong."""
        welcomed = [bool(newcomer.last("welcome")) for newcomer in reversed(queue)]
        return welcomed == sorted(welcomed)

    with marching(scouts):
        for key in range(1000, 1200):
            if len(queue) < 8 and (newcomer := Newcomer(port, jwt(key, secret))).is_queued():
                queue.append(newcomer)
                expect(is_in_order(), "a newcomer has overtaken another")
            elif len(queue) < 8:
                expect(all(each.last("welcome") for each in queue), "a newcomer has walked past the queue")
                queue.clear()
                time.sleep(0.3)
        require(len(queue) == 8, "the world does not stay full")
        expect(not Newcomer(port, jwt(1, secret), token=token).is_queued(), "a player who resumes has to wait")
        expect(not Newcomer(port, jwt(2000, secret, zonedb_operator=True)).is_queued(), "an operator has to wait")
        queue.append(thief := Newcomer(port, jwt(2001, secret), token=token))
        thief.is_queued()
        expect(is_in_order(), "another player's token skips the queue")
        require(not queue[-2].last("welcome"), "the queue has ended too soon")
        print("The places were", [(each.last("queued") or {}).get("place") for each in queue])

    def are_all_in() -> bool:
        expect(is_in_order(), "a newcomer has overtaken another")
        return all(newcomer.last("welcome") for newcomer in queue)

    expect(eventually(are_all_in, 120), "the overload has ended, and newcomers still wait")
