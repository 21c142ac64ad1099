"""What the scenes share: a world that runs game.ts, and a player who notes what it is told."""

import contextlib
import json
import random
import shutil
import threading
import time
from pathlib import Path

import launcher
from launcher import CannotRun, WebSocket, eventually, is_listening, jwt, now, require

SCENES = []
GAME = Path(__file__).with_name("game.ts").read_text()


class Broken(Exception):
    """A promise was broken."""


def scene(*promises):
    return lambda function: SCENES.append((promises, function))


def expect(condition, otherwise):
    if not condition:
        raise Broken(otherwise)


class World(launcher.World):
    def found(self, game=GAME, *flags, **options):
        return super().found(game, *flags, **options)

    def restore(self, *flags):
        self.start_nodes()
        require(eventually(lambda: all(map(is_listening, self.nodes)), 30), "the nodes do not listen")
        expect(*self.tool("restore", *flags))
        return self

    def back_up(self, *flags):
        """Starts an agent, and returns it once the folder `backup` has a moment from after this call."""
        wanted = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 3))
        command = [self.binary, "backup", "run", "--to", "backup", *flags]
        agent = self.stage.spawn("agent", command, self.environment("admin-token"))
        require(eventually(lambda: self.tool("status")[0], 30), "the world has no status")
        has_moment = eventually(lambda: ((self.status().get("backup") or {}).get("newest") or "") >= wanted, 60)
        require(has_moment, f"the backup does not advance: {self.stage.said('agent')[-400:]}")
        return agent

    def load_players(self, keys):
        rows = (dict(id=key, at=dict(x=key % 200, y=key * 7 % 200), steps=1, name="") for key in keys)
        self.stage.write("rows.jsonl", "".join(json.dumps({"table": "player", "row": row}) + "\n" for row in rows))
        self.must("load", "rows.jsonl")

    def rows(self, table):
        # The folder may have another world's export, and earlier releases lack `--replace`.
        shutil.rmtree(self.stage.folder / "rows", ignore_errors=True)
        self.must("export", "rows", "--tables", table)
        lines = (self.stage.folder / f"rows/{table}.jsonl").read_text().splitlines()
        return sorted((json.loads(line)["row"] for line in lines), key=lambda row: row["id"])

    def files(self, node):
        return {path: path.read_bytes() for path in self.data(node).rglob("*") if path.is_file()}

    def player(self, port, key=1, **options):
        return Player(port, jwt(key, self.secrets["jwt-secret"]), **options)


class Player(WebSocket):
    """One connection. `first` is the welcome or the goodbye, or None if the upgrade was refused."""

    def __init__(self, port, credential=None, origin=None, token=None, subprotocol="zonedb.v2.json"):
        self.number, self.first, self.heard, self.receipts, self.outcomes = 0, None, [], {}, []
        with contextlib.suppress(launcher.UpgradeRefused):
            super().__init__(port, subprotocol, origin, seconds=20)
            self.say(type="hello", credential=credential, token=token)
            self.first = self.wait(lambda message: message["type"] in ("welcome", "goodbye"))
        self.is_welcome = bool(self.first) and self.first["type"] == "welcome"

    def say(self, **message):
        self.send(json.dumps({name: value for name, value in message.items() if value is not None}).encode())

    def wait(self, is_wanted):
        deadline = now() + 30
        while message := self.receive(deadline):
            self.heard.append(message := json.loads(message))
            if is_wanted(message):
                return message
        raise CannotRun(f"nothing came for 30 s, after {self.heard[-1:]}")

    def call(self, call, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=call, args=args, settled_below=self.number)
        return self.wait(lambda message: message["type"] == "answer")

    def step(self):
        to, tag = {"x": random.randrange(200), "y": random.randrange(200)}, random.getrandbits(32)
        answer = self.call("step", tag=tag, to=to, name="")
        self.outcomes.append(answer["outcome"])
        if answer["outcome"] == "committed":
            self.receipts[tag] = answer["value"]

    def walk(self, steps=20):
        """Takes steps until so many more have committed."""
        wanted = len(self.receipts) + steps
        require(eventually(lambda: self.step() or len(self.receipts) >= wanted, 60), f"steps end {self.outcomes[-3:]}")
        return self

    def snapshot(self):
        """The player's receipts, as a new subscription shows them."""
        self.say(type="subscribe", id=1, query="mine")
        frame = self.wait(lambda message: message.get("sections"))
        return {op["row"]["tag"]: op["row"]["step"] for op in frame["sections"][0]["ops"]}

    @contextlib.contextmanager
    def walking(self):
        """Takes steps in the background. A lost connection counts among the outcomes."""
        stop = threading.Event()

        def walk():
            try:
                while not stop.wait(0.02):
                    self.step()
            except (OSError, CannotRun) as why:
                self.outcomes.append(f"{why!r} after {self.heard[-1]}")

        thread = threading.Thread(target=walk)
        thread.start()
        try:
            yield self
        finally:
            stop.set()
            thread.join()

    def mishaps(self):
        return [outcome for outcome in self.outcomes if outcome != "committed"] + [
            message["reset"] for message in self.heard if message.get("reset")
        ]


def expect_receipts(receipts, player, when):
    shown = player.snapshot()
    expect(receipts.items() <= shown.items(), f"{when}, {len(receipts.items() - shown.items())} commits are missing")
    expect(sorted(shown.values()) == list(range(1, len(shown) + 1)), f"{when}, the steps are {sorted(shown.values())}")
