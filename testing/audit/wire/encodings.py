"""One connection's encoding. Either takes and gives messages as JSON text, so that one check serves both."""

import asyncio
import json
import zlib
from collections import Counter

from . import postcard
from .postcard import Reader, counted, sized, uint

FRONTIER_TAG_BYTES: int = 8
RESETS = ["expired", "bad_token", "redefined"]
OPS = ["insert", "update", "remove", "enter", "leave", "event"]
CODES = [
    "protocol",
    "unauthorized",
    "unknown_name",
    "bad_arguments",
    "limit",
    "overloaded",
    "unavailable",
    "idle",
    "clock",
    "expired",
    "forbidden",
]
PIECE, DEFLATED_PIECE = 9, 10
FEATURES, PARTIAL_RESETS = 1 | 2 | 16, 4
NAMING_UPDATE, SKIP = 0x30, 0x38
# A short update's tag, the bits of that tag, the bits of each half of its step, and whether cells follow.
FORMS = [(0b1, 1, 6, False), (0b010, 3, 9, False), (0b110, 3, 13, False), (0b00100, 5, 0, True), (0b01100, 5, 12, True)]
schemas = {}  # By version, for all the clients of a process.
forms_read: Counter[str] = Counter()  # By those clients, so that a run can show that it has met each form.


class Json:
    subprotocol, opcode = "zonedb.v2.json", 1

    async def encode(self, text):
        return text

    def ready(self, *messages: dict) -> list[bytes]:
        return [json.dumps(message).encode() for message in messages]

    def decode(self, text: str) -> list[str]:
        return [text]


class Binary:
    """Keeps the books that a gateway keeps for a JSON client, and makes a like token of them."""

    subprotocol, opcode = "zonedb.v3.binary", 2

    def __init__(self):
        self.history = self.version = None
        self.seal: bytes = b""
        self.floors, self.frontier, self.held, self.asked, self.failed = {}, {}, {}, {}, set()
        self.pieces, self.has_schema = [], asyncio.Event()
        self.unsent: list[dict] = []
        self.last_call: dict | None = None
        self.last_answer = {"number": 0, "shard": 0, "position": 0}
        self.last_frontier: dict[str, int] = {}
        # By subscription and handle, and by subscription, table and key.
        self.names: dict[tuple[int, int], tuple[int, int, int, int]] = {}
        self.points: dict[tuple[int, int, int], dict] = {}

    async def encode(self, text):
        message = json.loads(text)
        if not self.can_pack(message):
            await self.has_schema.wait()
        return self.pack(message)

    def ready(self, *messages: dict) -> list[bytes]:
        """What can be sent now, for a client that cannot wait. It asks again for the rest once it has been welcomed."""
        self.unsent += messages
        packed = []
        while self.unsent and self.can_pack(self.unsent[0]):
            packed.append(self.pack(self.unsent.pop(0)))
        return packed

    def can_pack(self, message: dict) -> bool:
        return "args" not in message or self.has_schema.is_set()

    def pack(self, message: dict) -> bytes:
        match message["type"]:
            case "hello":
                return uint(0) + self.hello(message)
            case "unsubscribe":
                return uint(3) + uint(message["id"])
            case "ping":
                return uint(4)
        schema = schemas[self.version]
        if message["type"] == "subscribe":
            id, name = message["id"], message["query"]
            self.asked[id] = name, postcard.cells(schema.queries[name].params, message["args"]).hex()
            return uint(2) + subscription(id, *self.asked[id])
        args = postcard.cells(schema.calls.get(message["name"], []), message["args"])
        last, self.last_call = self.last_call, message
        later, unsettled = message["born"] - (last or message)["born"], message["number"] - message["settled_below"]
        if last and message["number"] == last["number"] + 1 and min(later, unsettled) >= 0:
            name = "" if message["name"] == last["name"] else message["name"]
            return uint(5) + sized(name.encode()) + sized(args) + uint(unsettled) + uint(later)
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
        positions = postcard.frontier(self.floors) + postcard.frontier(hello.get("answered", {}))
        features = FEATURES | PARTIAL_RESETS * hello.get("partial_resets", False)
        return start + bytes([hello.get("redirected", False)]) + known + positions + token + uint(features)

    def decode(self, data: bytes) -> list[str]:
        """The whole messages that a WebSocket message brings. One that cannot be read is recorded as such."""
        messages = []
        try:
            rest = data
            while rest and rest[0] >= 0x80:
                reader, last = Reader(rest), self.last_answer
                last["number"] += 1
                last["position"] += reader.byte() - 0x80 + 128 * reader.uint()
                messages.append({"type": "answer", "outcome": "committed", "value": None} | last)
                rest = reader.read()
            if rest and rest[0] in (PIECE, DEFLATED_PIECE):
                reader = Reader(rest[1:])
                self.pieces.append(reader.bytes())
                if reader.byte():
                    pieces, self.pieces = self.pieces, []
                    whole = b"".join(pieces) if rest[0] == PIECE else zlib.decompress(b"".join(pieces), wbits=-15)
                    forms_read["compressed frames"] += rest[0] == DEFLATED_PIECE
                    messages.append(self.message(whole) | {"pieces": len(pieces)})
            elif rest or not messages:
                messages.append(self.message(rest))
        except (LookupError, ValueError, TypeError, zlib.error) as error:
            messages.append({"type": "garbled", "why": repr(error), "bytes": data[:200].hex()})
        return [json.dumps(message) for message in messages]

    def message(self, data):
        reader = Reader(data, schemas.get(self.version))
        match reader.uint():
            case 0:
                message = self.frame(reader)
            case first if 0x20 <= first < 0x40:
                message = self.next_frame(first, reader)
            case 1:
                message = answer(reader)
                self.last_answer = {key: message.get(key, old) for key, old in self.last_answer.items()}
            case 2:
                message = {"type": "heartbeat", "is_binary": True}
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
        params = lambda name: [{"name": param.name, "default": param.default} for param in calls[name]]
        defaults = [{"name": name, "params": params(name)} for name in calls]
        return {"game_version": version, "schema": {"calls": defaults}}

    def frame(self, reader):
        reset = reader.maybe(lambda: RESETS[reader.uint()])
        frontier, left, seal = reader.frontier(), reader.frontier(), reader.bytes()
        sections = reader.list(lambda: self.section(reader.uint(), bool(reader.byte()), reader.bytes()))
        return self.keep_books(reset, frontier, left, seal, sections, reader.list(reader.uint))

    def next_frame(self, first: int, reader: Reader) -> dict:
        frontier = {shard: at + reader.uint() for shard, at in self.last_frontier.items()}
        seal = reader.bytes() if first & 0x10 else b""
        reads = [reader.bytes if following else reader.read for following in reversed(range(first & 0x0F))]
        return self.keep_books(
            None, frontier, {}, seal, [self.section(reader.uint(), False, read()) for read in reads], []
        )

    def keep_books(
        self, reset: str | None, frontier: dict, left: dict, seal: bytes, sections: list, ended: list
    ) -> dict:
        held = ({} if reset else self.held) | {s["subscription"]: self.asked[s["subscription"]] for s in sections}
        self.held = {id: query for id, query in held.items() if id not in ended and id not in self.failed}
        self.floors = {shard: at for shard, at in (self.floors | self.frontier | left).items() if shard not in frontier}
        self.frontier = self.last_frontier = frontier
        self.seal = seal if len(seal) > FRONTIER_TAG_BYTES else self.seal[: len(self.seal) - len(seal)] + seal
        forms_read["frames with no whole seal"] += len(seal) <= FRONTIER_TAG_BYTES
        books = [[id, *query] for id, query in sorted(self.held.items())]
        token = json.dumps([self.history, self.version, self.floors, frontier, books, self.seal.hex()])
        frame = {"type": "frame", "reset": reset, "frontier": frontier, "left": left}
        return frame | {"sections": sections, "ended": ended, "token": token}

    def section(self, id: int, fresh: bool, data: bytes) -> dict:
        reader, ops = Reader(data, schemas[self.version]), []
        least = {int(shard): at + 1 for shard, at in self.frontier.items()}
        while not reader.is_at_end():
            first = reader.byte()
            if first == SKIP:
                op = self.short_update(id, reader.uint(), reader.byte(), reader, least)
            else:
                op = self.short_update(id, 0, first, reader, least) if first % 8 else self.full_op(id, first, reader)
            if "shard" in op:
                least[op["shard"]] = op["position"]
            ops.append(op)
        return {"subscription": id, "fresh": fresh, "ops": ops}

    def full_op(self, subscription: int, first: int, reader: Reader) -> dict:
        name = int.from_bytes(reader.read(2), "little") if first == NAMING_UPDATE else None
        kind = OPS[first // 8] if name is None else "update"
        op = {"op": kind} | ({} if kind in ("enter", "leave") else {"shard": reader.uint(), "position": reader.uint()})
        id, key = reader.row()
        table, shown = reader.schema.tables[id], reader.schema.queries[self.asked[subscription][0]].shown
        op |= {"table": table.name, "key": key}
        if kind in ("insert", "enter", "event"):
            defaults = {column.name: column.default for column in table.columns.values() if shown[id] >> column.id & 1}
            op["row"] = ({} if kind == "event" else {table.key: key}) | defaults | reader.cells(table.columns)
        elif kind == "update":
            op["row"] = {table.key: key} | reader.cells(table.columns)
        if 0 in table.columns and table.columns[0].name in op.get("row", {}):
            self.points[subscription, id, key] = op["row"][table.columns[0].name]
        if name is not None:
            self.names[subscription, name % 2**13] = id, key, op["shard"], name >> 13
        return op

    def short_update(self, subscription: int, skipped: int, first: int, reader: Reader, least: dict[int, int]) -> dict:
        [(tag_bits, bits, has_cells)] = [form for tag, *form in FORMS if first % 2 ** form[0] == tag]
        word = int.from_bytes(bytes([first]) + reader.read((tag_bits + 19 + 2 * bits) // 8 - 1), "little") >> tag_bits
        id, key, shard, unit = self.names[subscription, (word >> 6) % 2**13]
        table, start = reader.schema.tables[id], least.get(shard, 1)
        row = {table.key: key}
        forms_read["short updates"] += 1
        if bits:
            old, millimetres = self.points[subscription, id, key], {1: 1, 2: 10, 3: 100, 4: 1000}[unit]
            steps = {"x": signed(word >> 19, bits), "y": signed(word >> 19 + bits, bits)}
            new = old | {axis: (round(old[axis] * 1000) + step * millimetres) / 1000 for axis, step in steps.items()}
            row[table.columns[0].name] = self.points[subscription, id, key] = new
        op = {"op": "update", "shard": shard, "position": start + (word - start) % 64 + 64 * skipped}
        return op | {"table": table.name, "key": key, "row": row | (reader.cells(table.columns) if has_cells else {})}


def signed(word: int, bits: int) -> int:
    return (word + 2 ** (bits - 1)) % 2**bits - 2 ** (bits - 1)


def subscription(id, name, args_in_hex):
    return uint(id) + sized(name.encode()) + sized(bytes.fromhex(args_in_hex))


def answer(reader):
    number, outcome = reader.uint(), ("committed", "rejected", "refused", "unknown", "failed")[reader.uint()]
    answer = {"type": "answer", "number": number, "outcome": outcome}
    if outcome in ("committed", "rejected", "failed"):
        answer |= {"shard": reader.uint(), "position": reader.uint()}
        answer |= {"value": reader.value()} if outcome == "committed" else {"reason": reader.string()}
    return answer | ({"error": error(reader)} if outcome == "refused" else {})


def error(reader):
    return {"code": CODES[reader.uint()], "message": reader.string()}
