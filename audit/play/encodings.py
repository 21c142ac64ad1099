"""One connection's encoding. Either takes and gives messages as JSON text, so that one check serves both."""

import asyncio
import json

from . import postcard
from .postcard import Reader, counted, sized, uint

FRONTIER_TAG_BYTES: int = 8
RESETS = ["expired", "bad_token", "redefined"]
OPS = ["insert", "update", "remove", "enter", "leave"]
CODES = "protocol unauthorized unknown_name bad_arguments limit overloaded unavailable idle clock expired forbidden".split()
PIECE = 9
schemas = {}  # By version, for all the clients of a process.


class Json:
    subprotocol = "zonedb.v2.json"

    async def encode(self, text):
        return text

    def decode(self, text):
        return text


class Binary:
    """Keeps the books that a gateway keeps for a JSON client, and makes a like token of them."""

    subprotocol = "zonedb.v3.binary"

    def __init__(self):
        self.history = self.version = None
        self.seal: bytes = b""
        self.floors, self.frontier, self.held, self.asked, self.failed = {}, {}, {}, {}, set()
        self.pieces, self.has_schema = [], asyncio.Event()

    async def encode(self, text):
        message = json.loads(text)
        match message["type"]:
            case "hello":
                return uint(0) + self.hello(message)
            case "unsubscribe":
                return uint(3) + uint(message["id"])
            case "ping":
                return uint(4)
        await self.has_schema.wait()
        schema = schemas[self.version]
        if message["type"] == "subscribe":
            id, name = message["id"], message["query"]
            self.asked[id] = name, postcard.cells(schema.queries[name].params, message["args"]).hex()
            return uint(2) + subscription(id, *self.asked[id])
        args = postcard.cells(schema.calls.get(message["name"], []), message["args"])
        call = uint(message["number"]) + sized(message["name"].encode()) + sized(args)
        return uint(1) + call + uint(message["settled_below"]) + uint(message["born"])

    def hello(self, hello):
        token = b"\x00"
        if "token" in hello:
            self.history, self.version, self.floors, self.frontier, held, seal = json.loads(hello["token"])
            self.seal = bytes.fromhex(seal)
            self.held = {id: query for id, *query in held}
            self.asked = dict(self.held)
            subscriptions = counted([subscription(*each) for each in held])
            if held:
                token = b"\x01" + subscriptions + postcard.frontier(self.frontier) + sized(self.seal)
            else:
                self.floors, self.frontier = self.floors | self.frontier, {}
        elif "history" in hello:
            self.history, self.version = hello["history"], min(schemas)
        if self.version:
            self.has_schema.set()
        known = b"\x01" + uint(self.history) + uint(self.version) if self.version else b"\x00"
        start = sized(hello["credential"].encode()) + uint(hello["session"]) + uint(hello["connection"])
        positions = postcard.frontier(self.floors) + postcard.frontier(hello["answered"])
        return start + bytes([hello["redirected"]]) + known + positions + token

    def decode(self, data):
        """None for a piece that is not the last. A message that cannot be read is recorded as such."""
        try:
            if data[0] != PIECE:
                return json.dumps(self.message(data))
            reader = Reader(data[1:])
            self.pieces.append(reader.bytes())
            if reader.byte():
                pieces, self.pieces = self.pieces, []
                return json.dumps(self.message(b"".join(pieces)) | {"pieces": len(pieces)})
        except (LookupError, ValueError, TypeError) as error:
            return json.dumps({"type": "garbled", "why": repr(error), "bytes": data[:200].hex()})

    def message(self, data):
        reader = Reader(data, schemas.get(self.version))
        match reader.uint():
            case 0:
                message = self.frame(reader)
            case 1:
                message = answer(reader)
            case 2:
                message = {"type": "heartbeat"}
            case 3:
                message = {"type": "welcome", "caller": reader.uint(), "credential": reader.maybe(reader.string)}
                self.history, _grid = reader.uint(), (reader.uint(), reader.uint(), reader.int())
                message |= {"history": self.history, "time": reader.uint()}
                message |= self.game(reader.uint(), reader.maybe(reader.whole_schema))
            case 4:
                message = {"type": "game"} | self.game(reader.uint(), reader.whole_schema())
            case 5:
                message = {"type": "subscription_failed", "id": reader.uint(), "error": error(reader)}
                self.failed.add(message["id"])
            case 6:
                message = {"type": "stalled", "shards": reader.list(reader.uint)}
            case 7:
                message = {"type": "redirect", "url": reader.string()}
            case 8:
                message = {"type": "goodbye", "error": error(reader)}
            case _:
                raise ValueError("there is no such message")
        if not reader.is_at_end():
            raise ValueError("bytes are left over")
        return message

    def game(self, version, schema):
        """Of the schema, the record gets only the calls' defaults."""
        if not schema and version != self.version:
            raise ValueError("a schema is left out that the client does not have")
        self.version = version
        calls = schemas.setdefault(version, schema).calls
        self.has_schema.set()
        defaults = [{"name": name, "params": [{"default": p.default} for p in calls[name]]} for name in calls]
        return {"game_version": version, "schema": {"calls": defaults}}

    def frame(self, reader):
        reset = reader.maybe(lambda: RESETS[reader.uint()])
        frontier, left, seal = reader.frontier(), reader.frontier(), reader.bytes()
        sections, ended = reader.list(lambda: self.section(reader)), reader.list(reader.uint)
        held = ({} if reset else self.held) | {s["subscription"]: self.asked[s["subscription"]] for s in sections}
        self.held = {id: query for id, query in held.items() if id not in ended and id not in self.failed}
        self.floors = {shard: at for shard, at in (self.floors | self.frontier | left).items() if shard not in frontier}
        self.frontier = frontier
        self.seal = seal if len(seal) > FRONTIER_TAG_BYTES else self.seal[: len(self.seal) - len(seal)] + seal
        books = [[id, *query] for id, query in sorted(self.held.items())]
        token = json.dumps([self.history, self.version, self.floors, frontier, books, self.seal.hex()])
        frame = {"type": "frame", "reset": reset, "frontier": frontier, "left": left}
        return frame | {"sections": sections, "ended": ended, "token": token}

    def section(self, reader):
        id, fresh, ops = reader.uint(), bool(reader.byte()), []
        reader, shown = Reader(reader.bytes(), reader.schema), reader.schema.queries[self.asked[id][0]].shown
        while not reader.is_at_end():
            ops.append(op(reader, shown))
        return {"subscription": id, "fresh": fresh, "ops": ops}


def subscription(id, name, args_in_hex):
    return uint(id) + sized(name.encode()) + sized(bytes.fromhex(args_in_hex))


def op(reader, shown):
    head = reader.uint()
    kind = OPS[head & 7]
    op = {"op": kind} | ({"shard": head >> 3, "position": reader.uint()} if head & 7 < 3 else {})
    id, key = reader.row()
    table = reader.schema.tables[id]
    op |= {"table": table.name, "key": key}
    if kind in ("insert", "enter"):
        defaults = {column.name: column.default for column in table.columns.values() if shown[id] >> column.id & 1}
        op["row"] = {table.key: key} | defaults | reader.cells(table)
    elif kind == "update":
        op["row"] = {table.key: key} | reader.cells(table)
    return op


def answer(reader):
    number, outcome = reader.uint(), ("committed", "rejected", "refused", "unknown")[reader.uint()]
    answer = {"type": "answer", "number": number, "outcome": outcome}
    if outcome in ("committed", "rejected"):
        answer |= {"shard": reader.uint(), "position": reader.uint()}
        answer |= {"value": reader.value()} if outcome == "committed" else {"reason": reader.string()}
    return answer | ({"error": error(reader)} if outcome == "refused" else {})


def error(reader):
    return {"code": CODES[reader.uint()], "message": reader.string()}
