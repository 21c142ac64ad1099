#!/usr/bin/env python3
"""queries-985: a snapshot lacks a gift of its client's call, if a message deletes another row of the same gift on its way (S5).

Bob stands in zone 0, and his key's home is zone 1. Ann, in zone 2, gives him two items in one call. It also sends the first a message, whose handler deletes it.
She then subscribes to his bag. The link from zone 1's writer to zone 0's is 400 ms slow.
With --control the message is for the second item, and not for the one that stands for the gift.
"""

import os
import queue
import socket
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
from scene import CONTROL, Player, World, judge, now, require

GAME = """
import { call, handler, query, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position() });
export const item = table({ id: t.key(), at: t.owner(player) });
export const join = call(player, { at: t.point() }, (ctx, { at }) => ctx.insert(player, { id: ctx.caller, at }));
export const craft = call(player, {}, (ctx) => [0, 1].map(() => ctx.insert(item, { at: { owner: ctx.caller } })));
export const rot = handler({ id: t.key() }, (ctx, { id }) => { ctx.delete(item, id); });
export const gift = call(player, { to: t.key(), a: t.key(), b: t.key(), rots: t.key() }, (ctx, { to, a, b, rots }) => {
  [a, b].forEach((id) => ctx.update(item, id, { at: { owner: to } }));
  ctx.send(item, rots, rot, { id: rots });
});
export const bag = query({ of: t.key() }, (q, { of }) => q.from(item).ownedBy(player, of));
"""
PROXY_OFFSET = 50


class Proxied(World):
    """Each node advertises a proxy, which can delay what one process sends to another."""

    slow = None  # The ports of the sender and the receiver.

    def _serve(self, role, port, *flags):
        if role == "node":
            listener = socket.create_server(("127.0.0.1", port + PROXY_OFFSET))
            threading.Thread(target=self.accept, args=(listener, port), daemon=True).start()
            flags = (*flags, "--advertise", f"127.0.0.1:{port + PROXY_OFFSET}")
        super()._serve(role, port, *flags)

    def _command(self, *words):
        self.env["ZONEDB_JOIN"] = ",".join(f"127.0.0.1:{port + PROXY_OFFSET}" for port in self.node_ports)
        return super()._command(*words)

    def dialler(self, port):
        rows = (line.split() for line in open("/proc/net/tcp"))
        inodes = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
        for gateway in self.gateway_ports + self.node_ports:
            for fd in Path(f"/proc/{self.servers[gateway].pid}/fd").iterdir() if gateway in self.servers else ():
                try:
                    if os.readlink(fd) in inodes:
                        return gateway
                except OSError:
                    pass

    def accept(self, listener, port):
        while True:
            near, (_, theirs) = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", port))
                link = port, self.dialler(theirs)
            except OSError:
                near.close()
                continue
            for source, sink, name in (near, far, link[::-1]), (far, near, link):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held, name), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, held), daemon=True).start()

    def read(self, source, held, name):
        try:
            while data := source.recv(1 << 16):
                held.put((now() + (0.4 if name == self.slow else 0), data))
        except OSError:
            pass
        held.put((0, None))

    def write(self, sink, held):
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - now()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def check():
    with Proxied(GAME, 3, 1) as world:
        writers = [world.ports_of(zone)[0] - PROXY_OFFSET for zone in world.status()["zones"]]
        require(len(set(writers)) == 3, "one node writes two zones")
        bobs, anns, lacking, rounds = 0, 0, [], 6
        for _ in range(rounds):
            bobs, anns = world.key_at_home_in(1, bobs + 1), world.key_at_home_in(2, anns + 1)
            bob, ann = Player(world.gateway_ports[0], bobs), Player(world.gateway_ports[0], anns)
            bob.must("join", at=world.middle(0))
            bob.must("craft")  # This runs once he has arrived.
            ann.must("join", at=world.middle(2))
            first, second = ann.must("craft")
            rots, kept = (second, first) if CONTROL else (first, second)
            ann.wait(0.3)
            world.slow = (writers[1], writers[0])
            ann.must("gift", to=bobs, a=first, b=second, rots=rots)
            ann.wait(0.03)
            seen, bag = len(ann.frames), ann.must_see("bag", of=bobs)
            frame, section = next((f, s) for f in ann.frames[seen:] for s in f["sections"] if s["subscription"] == bag)
            require(ann.wait(10, lambda: ("item", kept) in ann.results[bag]), "the gift never shows")
            if kept not in [op["key"] for op in section["ops"]]:
                lacking.append(([op["key"] for op in section["ops"]], kept, frame["frontier"]))
            world.slow = None
            ann.wait(0.5)
        return not lacking, f"{len(lacking)} of {rounds} snapshots lacked the item that does not rot (keys, its key, frontier): {lacking[:2]}"


judge(check)
