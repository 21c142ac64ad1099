"""The binary encoding's parts, from section 9 of docs/protocol.md. Values are read and written as JSON has them."""

import base64
import io
import struct
from typing import NamedTuple

BOOL, INT, FLOAT, TEXT, BYTES, KEY, POINT, PLACE, LIST, STRUCT, ENUM = range(11)


def uint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uint(n >> 7)


def sized(data):
    return uint(len(data)) + data


def counted(items):
    return uint(len(items)) + b"".join(items)


def frontier(positions):
    return counted([uint(shard) + uint(at) for shard, at in sorted((int(s), at) for s, at in positions.items())])


def packed(type, value):
    kind, *inner = type
    if value is None:
        return b"\x00"
    if kind == BOOL:
        return bytes([1 + value])
    if kind in (INT, KEY):
        return bytes([128 + value]) if 0 <= value < 128 else b"\x03" + uint(value << 1 ^ value >> 63)
    if kind == FLOAT:
        return b"\x04" + struct.pack("<d", value)
    if kind == TEXT:
        return b"\x05" + sized(value.encode())
    if kind == BYTES:
        return b"\x06" + sized(base64.b64decode(value))
    if kind == POINT:
        return b"\x07" + struct.pack("<ii", round(value["x"] * 1000), round(value["y"] * 1000))
    if kind == ENUM:
        return b"\x0b" + next(uint(id) for id, (name, _) in inner[0].items() if name == value) + cells([], {})
    return b"\x09" + counted([packed(inner, item) for item in value])


def cells(fields, values):
    present = sorted(field for field in fields if field.name in values)
    mask = sum(1 << field.id for field in present)
    return uint(mask) + b"".join(packed(field.type, values[field.name]) for field in present)


class Field(NamedTuple):
    id: int
    name: str
    type: tuple
    default: object


class Table(NamedTuple):
    name: str
    key: str
    columns: dict


class Query(NamedTuple):
    params: list
    shown: dict  # The set of columns of each table.


class Schema(NamedTuple):
    tables: dict
    calls: dict
    queries: dict


class Reader:
    def __init__(self, data, schema=None):
        self.stream, self.size, self.schema = io.BytesIO(data), len(data), schema
        self.read, self.table_id = self.stream.read, self.byte

    def is_at_end(self):
        return self.stream.tell() == self.size

    def byte(self):
        return self.read(1)[0]

    def uint(self):
        byte = self.read(1)[0]
        return byte if byte < 128 else byte & 127 | self.uint() << 7

    def int(self):
        n = self.uint()
        return n >> 1 ^ -(n & 1)

    def bytes(self):
        return self.read(self.uint())

    def string(self):
        return self.bytes().decode()

    def maybe(self, read):
        return read() if self.byte() else None

    def list(self, read):
        return [read() for _ in range(self.uint())]

    def frontier(self):
        return dict(self.list(lambda: (str(self.uint()), self.uint())))

    def row(self):
        w = self.uint()
        return (w & 255) + (w >> 61) * 256, (w >> 9) % 2**52 + (w >> 8 & 1) * 2**52

    def packed(self, type: tuple = ()):
        """A struct or a variant can be read only by its type."""
        match self.byte():
            case tag if tag >= 128:
                return tag - 128
            case 0 | 1 | 2 as tag:
                return (None, False, True)[tag]
            case 3:
                return self.int()
            case 4:
                return struct.unpack("<d", self.read(8))[0]
            case 5:
                return self.string()
            case 6:
                return base64.b64encode(self.bytes()).decode()
            case 7:
                x, y = struct.unpack("<ii", self.read(8))
                return {"x": x / 1000, "y": y / 1000}
            case 8:
                table, key = self.row()
                return {"table": self.schema.tables[table].name, "key": key}
            case 9:
                return self.list(lambda: self.packed(type[1:]))
            case 10:
                return self.struct(type[1])
            case 11:
                name, fields = type[1][self.uint()]
                value = {"kind": name} | self.struct(fields)
                return value if any(fields for _, fields in type[1].values()) else name
            case 12:
                self.uint()  # A mark of migrations.
                return self.packed(type)
            case 13:
                table, key = self.row()
                x, y = struct.unpack("<ii", self.read(8))
                return {"table": self.schema.tables[table].name, "in": key, "x": x / 1000, "y": y / 1000}
        raise ValueError("a value has an unknown tag")

    def value(self, type: tuple = ()):
        return Reader(self.bytes(), self.schema).packed(type)

    def cells(self, fields: dict) -> dict:
        mask = self.uint()
        return {fields[id].name: self.packed(fields[id].type) for id in range(mask.bit_length()) if mask >> id & 1}

    def struct(self, fields: dict) -> dict:
        return {field.name: field.default for field in fields.values()} | self.cells(fields)

    def type(self):
        kind = self.uint()
        if kind == INT:
            self.int(), self.int()
        elif kind == PLACE:
            self.byte(), self.maybe(self.table_id)
        elif kind == STRUCT:
            self.string()
            return kind, self.fields()
        elif kind == ENUM:
            self.string()
            return kind, dict(self.list(lambda: (self.uint(), (self.string(), self.fields()))))
        return (kind, *self.type()) if kind == LIST else (kind,)

    def field(self):
        id, name, type, _optional = self.byte(), self.string(), self.type(), self.byte()
        return Field(id, name, type, self.maybe(lambda: self.value(type)))

    def fields(self) -> dict:
        return {field.id: field for field in self.list(self.field)}

    def operand(self):
        column = lambda: (self.table_id(), self.operand(), self.byte())
        (self.bytes, self.byte, lambda: None, column)[self.uint()]()

    def select(self):
        """Its sources. The rest is read past."""
        sources = self.list(lambda: (self.table_id(), self.uint()))
        self.maybe(self.operand)
        self.scope()
        self.list(lambda: (self.string(), self.uint(), self.operand()))
        return sources

    def scope(self) -> None:
        match self.uint():
            case 0:
                self.maybe(self.table_id), self.operand(), self.operand(), self.maybe(self.operand)
            case 1:
                self.operand(), self.operand()
            case 2:
                self.operand()
            case 3:
                self.table_id(), self.operand()
            case 4:
                self.scope(), self.string(), self.byte(), self.maybe(self.operand)

    def table(self):
        id, name, key, columns = self.table_id(), self.string(), self.string(), self.fields()
        self.list(self.byte)
        return id, Table(name, key, columns)

    def call(self):
        name, params = self.string(), self.list(self.field)
        self.table_id(), self.maybe(self.byte)
        return name, params

    def query(self):
        name, params = self.string(), self.list(self.field)
        return name, Query(params, dict(source for select in self.list(self.select) for source in select))

    def whole_schema(self):
        lists = lambda: Schema(*(dict(self.list(read)) for read in (self.table, self.call, self.query)))
        schema, trailer = lists(), self.uint()
        if trailer == 3:
            self.table_id = self.uint
            schema = lists()
        if trailer == 1:
            self.table_id()
        elif trailer:
            self.maybe(self.table_id), self.list(self.bytes)
        return schema
