"""What these scripts share: a client that keeps its results, and a few ways to look at a world."""

import contextlib
import json
import signal
import sys
import threading
import time

import launcher
from launcher import WebSocket, eventually, jwt, now, require

CONTROL = "--control" in sys.argv


def in_background(work, *args):
    def quietly():
        with contextlib.suppress(OSError):
            work(*args)

    thread = threading.Thread(target=quietly, daemon=True)
    thread.start()
    return thread


class Client(WebSocket):
    """`results` has each subscription's rows, and `notes` whatever else the server said or got wrong."""

    def __init__(self, world, port, key, results=None, **hello):
        super().__init__(port, seconds=20)
        self.key, self.results, self.notes, self.answers, self.events = key, results or {}, [], {}, []
        self.number, self.lock, self.welcome, self.token, self.frontier = 0, threading.Lock(), None, None, {}
        self.is_closed, self.on_frame, self.frames = False, lambda frame: None, 0
        self.say(type="hello", credential=jwt(key, world.secrets["jwt-secret"], roles=["gm"]), **hello)
        in_background(self.read)
        eventually(lambda: self.welcome or self.is_closed, 30)
        require(self.welcome, f"no welcome: {self.notes}")

    def send(self, *args):
        with self.lock:
            super().send(*args)

    def say(self, **message):
        self.send(json.dumps(message).encode())

    def read(self):
        try:
            pinged = now()
            while True:
                if data := self.receive(now() + 1):
                    self.take(json.loads(data))
                if now() > pinged + 3:
                    pinged = now()
                    self.say(type="ping")
        finally:
            self.is_closed = True

    def take(self, message):
        if message["type"] == "answer":
            self.answers[message["number"]] = message
        elif message["type"] == "welcome":
            self.welcome = message
        elif message["type"] == "frame":
            self.apply(message)
        elif message["type"] not in ("heartbeat", "game"):
            self.notes.append(message)

    def apply(self, frame):
        if frame["reset"]:
            self.notes.append({"type": "reset", "why": frame["reset"]})
            self.results.clear()
        for section in frame["sections"]:
            result = {} if section["fresh"] else self.results[section["subscription"]]
            for op in section["ops"]:
                id = op["table"], op["key"]
                if op["op"] == "event":
                    self.events.append(op)
                elif (id in result) == (op["op"] in ("insert", "enter")):
                    self.notes.append({"type": "wrong op", "op": op, "subscription": section["subscription"]})
                elif op["op"] in ("remove", "leave"):
                    del result[id]
                else:
                    result.setdefault(id, {}).update(op["row"])
            self.results[section["subscription"]] = result
        self.token, self.frontier, self.frames = frame["token"], frame["frontier"], self.frames + 1
        self.on_frame(frame)

    def noted(self, kind):
        return [note for note in self.notes if note["type"] == kind]

    def start(self, name, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=name, args=args)
        return self.number

    def answer(self, number, seconds=45):
        deadline = now() + seconds
        while number not in self.answers and now() < deadline and not self.is_closed:
            time.sleep(0.004)
        return self.answers.pop(number, {"outcome": "unknown", "is_lost": True})

    def call(self, name, **args):
        self.number += 1
        self.say(type="call", number=self.number, name=name, args=args, settled_below=self.number)
        return self.answer(self.number)

    def must(self, name, **args):
        deadline = now() + 90
        while (answer := self.call(name, **args))["outcome"] == "refused" and now() < deadline:
            time.sleep(0.1)
        require(answer["outcome"] == "committed", f"{name}: {answer}")
        return answer["value"]

    def subscribe(self, id, query, seconds=60, **args):
        self.say(type="subscribe", id=id, query=query, args=args)
        has_failed = lambda: any(it["id"] == id for it in self.noted("subscription_failed"))
        eventually(lambda: id in self.results or has_failed() or self.is_closed, seconds)
        require(id in self.results, f"no snapshot of {query}: {self.notes[-2:]}")
        return self.results[id]


class World(launcher.World):
    def start_nodes(self, *flags):
        for n, port in enumerate(self.nodes):
            self.serve("node", port, ("secret", "admin-token"), "--machine", f"m{n}", "--data", f"{self.name}{n}", *flags)

    def writers(self):
        """The port of each shard's writer."""
        status = self.status()
        ports = {node["id"]: int(node["address"].split(":")[1]) for node in status["nodes"]}
        return [ports.get(shard["writer"]) for shard in status["zones"]]

    def pause(self, port, seconds):
        self.servers[port].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.servers[port].send_signal(signal.SIGCONT)

    def export(self, *tables, flags=()):
        done, said = self.tool("export", "rows", "--tables", ",".join(tables), *flags, seconds=200)
        require(done, f"export: {said}")
        files = (self.stage.folder / f"rows/{table}.jsonl" for table in tables)
        return [[json.loads(line)["row"] for line in file.open()] for file in files]

    def roll(self, binary, ports=None):
        """Restarts nodes with another release, one at a time."""
        self.binary = binary
        for port in ports or self.nodes:
            self.servers[port].terminate()
            self.servers[port].wait(60)
            self.restart(port)
            require(eventually(lambda: launcher.is_listening(port), 20), self.stage.said(port)[-400:])  # noqa: B023
            self.becomes_whole()
