"""What is done to edges alone: their certificates, their TLS sessions, and what they say of themselves."""

import asyncio
import socket
import ssl
import time
from contextlib import asynccontextmanager, suppress
from http.client import HTTPConnection

from .client import LOST
from .door import knock
from .faults import metric

TIMEOUT_S = 30
NOTICE_S = 5  # The documents say about a second.


def shake_hands(edge, context, session=None):
    """Returns the certificate, the session, and whether it was resumed. A request makes the edge send its tickets."""
    host, port = edge.address.split(":")
    with (
        socket.create_connection((host, port), TIMEOUT_S) as plain,
        context.wrap_socket(plain, server_hostname=host, session=session) as secure,
    ):
        certificate = secure.getpeercert(binary_form=True)
        secure.sendall(b"GET / HTTP/1.1\r\nHost: audit\r\n\r\n")
        secure.recv(1)
        return certificate, secure.session, secure.session_reused


async def try_tls(cluster):
    """A session from one edge is presented to another, and a client tries to do without TLS."""
    first, second, context = *cluster.edges[:2], ssl.create_default_context()
    _, session, _ = await asyncio.to_thread(shake_hands, first, context)
    *_, is_resumed = await asyncio.to_thread(shake_hands, second, context, session)
    is_plain_served = False
    with suppress(*LOST):
        async with knock(f"ws://{first.address}", ""):
            is_plain_served = True
    cluster.note("tls", is_resumed=is_resumed, is_plain_served=is_plain_served)


@asynccontextmanager
async def renewed(*edges):
    """The certificate's file is first half written, and then replaced. Neither may cost a connection."""
    cluster, context = edges[0].cluster, ssl.create_default_context()

    async def all_serve(certificate):
        with suppress(OSError):
            return all([(await asyncio.to_thread(shake_hands, edge, context))[0] == certificate for edge in edges])
        return False

    text = cluster.certificates.chain.read_text()
    cluster.certificates.chain.write_text(text[: len(text) // 2])
    yield
    is_old_kept, new = await all_serve(ssl.PEM_cert_to_DER_cert(text)), cluster.certificates.issue()
    await asyncio.sleep(NOTICE_S)
    cluster.note("renewal", is_old_kept=is_old_kept, is_new_served=await all_serve(new))


def is_ready(edge):
    connection = HTTPConnection(edge.private, timeout=TIMEOUT_S)
    connection.request("GET", "/ready")
    return connection.getresponse().status == 200


@asynccontextmanager
async def stranding(fault, *victims):
    """The fault leaves some edges with no gateway: those among its victims, or else all. They must say so."""
    cluster = victims[0].cluster
    edges = [victim for victim in victims if victim.role == "edge"] or cluster.edges
    async with fault(*victims):
        began = time.time()
        yield
        for edge in edges:
            cluster.note("stranded", url=edge.url, began=began, is_ready=await asyncio.to_thread(is_ready, edge))


async def count_moves(cluster):
    """A client cannot tell that it was moved, so only the edges can show that the run has tested any moves."""
    for edge in cluster.edges:
        with suppress(OSError):
            counts = {
                kind: await asyncio.to_thread(metric, edge.private, f"zonedb_edge_{kind}_total")
                for kind in ("hand_overs", "failovers")
            }
            cluster.note("moves", process=edge.process.pid, **counts)
