"""Forges tokens. A JSON token is opaque, so these are binary ones, taken apart."""

import asyncio
import struct
from contextlib import suppress

from websockets.asyncio.client import connect

from wire.encodings import PIECE, RESETS
from wire.postcard import Reader, sized, uint

from .client import LOST

FRAME = 0
OUTLASTS_A_SEAL_S: float = 3
LIMITED: bytes = uint(1) + sized(b"foremost") + sized(b"\x00")  # Subscription 1, with no arguments.


def view(radius):
    """Subscription 1, whose cells have only the first parameter, a float."""
    return uint(1) + sized(b"view") + sized(b"\x01\x04" + struct.pack("<d", radius))


def token(subscription, frontier, seal):
    positions = b"".join(uint(shard) + uint(position) for shard, position in frontier)
    return b"\x01" + uint(1) + subscription + uint(len(frontier)) + positions + sized(seal)


async def first_frame(urls, credential, random, token=b"\x00", then=()):
    """Its reset, frontier and seal. It says that it was redirected, in order to be served wherever it lands."""
    hello = uint(0) + sized(credential.encode()) + uint(random.getrandbits(52)) + uint(1) + b"\x01\x00\x00\x00" + token
    async with (
        asyncio.timeout(3),
        connect(random.choice(urls), subprotocols=["zonedb.v3.binary"], proxy=None) as socket,
    ):
        for message in (hello + uint(0), *then):
            await socket.send(message)
        pieces = b""
        while True:
            data = await socket.recv()
            if data[0] == PIECE:
                piece = Reader(data[1:])
                pieces += piece.bytes()
                if not piece.byte():
                    continue
                data, pieces = pieces, b""
            reader = Reader(data)
            if reader.uint() == FRAME:
                reset = RESETS[reader.uint()] if reader.byte() else None
                frontier, _left = [(int(shard), at) for shard, at in reader.frontier().items()], reader.frontier()
                if frontier or not then:  # A subscriber waits for the frame with its snapshot.
                    return reset, frontier, reader.bytes()


async def forge(urls, credential, random, tried):
    """Gets true tokens, presents them as they are and altered in six ways, and adds what each got to `tried`."""

    async def present(how, *parts):
        with suppress(*LOST):
            reset, _, _ = await first_frame(urls, credential, random, token(*parts))
            tried.append({"how": how, "reset": reset})

    try:
        _, frontier, seal = await first_frame(urls, credential, random, then=[uint(2) + view(1)])
    except LOST:
        return
    (shard, position), *rest = frontier
    at = random.randrange(len(seal))
    await asyncio.gather(
        present("unaltered", view(1), frontier, seal),
        present("a later position", view(1), [(shard, position + 1), *rest], seal),
        present("an earlier position", view(1), [(shard, position - 1), *rest], seal),
        present("another query", view(2), frontier, seal),
        present("another seal", view(1), frontier, seal[:at] + bytes([seal[at] ^ 1]) + seal[at + 1 :]),
    )
    with suppress(*LOST):
        _, ((shard, position), *rest), tagged = await first_frame(urls, credential, random, then=[uint(2) + LIMITED])
        await present("unaltered", LIMITED, [(shard, position), *rest], tagged)
        await present("the next position, with a limit", LIMITED, [(shard, position + 1), *rest], tagged)
    await asyncio.sleep(OUTLASTS_A_SEAL_S)
    with suppress(*LOST):
        _, later, _ = await first_frame(urls, credential, random, then=[uint(2) + view(1)])
        await present("a later frontier", view(1), later, seal)
