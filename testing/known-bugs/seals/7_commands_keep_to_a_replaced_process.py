#!/usr/bin/env python3
"""Commands talk to a replaced node's old process, and so cannot reach its replacement's zones.

The old process is cut off from the other nodes only. Its address is still in `join`, as in step 2 of "Replace a machine".

--control: it is cut off from everybody.
"""

import contextlib
import select
import socket
import threading
import time

from disk_kit import CONTROL, Cluster
from launcher import Stage, eventually, judge, require

NODE, GATEWAY, OPERATOR = 0, 1, 2


def dialler_of(connection):
    """The kind, the id and the process in a connection's `Hello`, whose layout never changes."""
    numbers, number, shift = [], 0, 0
    for byte in connection.recv(256, socket.MSG_PEEK)[2:]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number, shift = 0, 0
    _version, kind, name, has_history, *rest = numbers
    return kind, name, rest[has_history]


class RelayedCluster(Cluster):
    """The first three nodes advertise relays, which can drop the traffic of node 1's first process."""

    is_cut, first_process = False, None

    def add(self):
        relay = self.stage.ports.pop(0)
        node = super().add(flags=("--advertise", f"127.0.0.1:{relay}"))
        listener = socket.create_server(("127.0.0.1", relay))
        threading.Thread(target=self.accept, args=(listener, node, self.ports[node]), daemon=True).start()
        return node

    def folder(self, node):
        return self.stage.folder / f"data{self.ports[node]}"

    def environment(self, *kinds):
        advertised = (flags[1] if flags else self.address(node) for node, flags in self.own_flags.items())
        return super().environment(*kinds) | {"ZONEDB_JOIN": ",".join(advertised)}

    def accept(self, listener, node, port):
        while True:
            threading.Thread(target=self.relay, args=(*listener.accept(), node, port), daemon=True).start()

    def relay(self, near, source, node, port):
        with contextlib.suppress(OSError, ValueError), near, socket.create_connection(("127.0.0.1", port)) as far:
            kind, name, process = dialler_of(near)
            if (kind, name) == (NODE, 1):
                self.first_process = self.first_process or process
            may_be_cut = (node == 1 or process == self.first_process) and (CONTROL or kind not in (GATEWAY, OPERATOR))
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for end in select.select([near, far], [], [])[0]:
                    if not (data := end.recv(1 << 16)):
                        return
                    if not (may_be_cut and self.is_cut):
                        (far if end is near else near).sendall(data)


def check():
    with Stage() as stage:
        cluster = RelayedCluster(stage, "--repair-after", 300).found(3, zones="3x1")
        zone = next(it for it in cluster.status()["zones"] if it["writer"] == 1)
        player, place = cluster.player(1), {"x": 100 * zone["x"] + 50}
        require(player.count_until_committed(**place), "nothing commits")
        former = cluster.environment("admin-token")
        cluster.is_cut = True
        time.sleep(4)
        cluster.ports[1], cluster.own_flags[1] = stage.ports.pop(0), ()
        cluster.start(1)
        require(cluster.becomes_whole(40), "the replacement does not catch up")
        require(eventually(lambda: cluster.status()["zones"][zone["shard"]]["writer"] == 1, 20), "it writes no zone")
        require(player.count_until_committed(30, **place), "nothing commits on the replacement")

        stage.write("rock.csv", f"at.x,at.y,pad\n{place['x']},50,r\n")
        done, said = stage.run("load", "rock.csv", env=former)
        passes = sum(stage.run("status", "--check", env=former)[0] for _ in range(5))
        return done, f"{passes} of 5 checks pass, and the load says: {' '.join(said.split())}"


judge(check)
