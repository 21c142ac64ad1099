#!/usr/bin/env python3
"""edges-190: a stream is reset when it resumes on a gateway that was started with another signing secret first.

Both gateways list both secrets, as they do during a rotation (S4, S6). Control: they list them in the same order.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import CannotRun, Client, Cluster, require

OLD, NEW = "the-old-signing-secret-of-a-test", "the-new-signing-secret-of-a-test"


class Rotating(Cluster):
    def _serve(self, role, port, *flags):
        if role == "gateway":
            is_restarted = port == self.gateway_ports[1] and "--control" not in sys.argv
            file = self.folder / f"secrets-{port}.toml"
            file.write_text(f"signing-secret = {json.dumps([NEW, OLD] if is_restarted else [OLD, NEW])}\n")
            file.chmod(0o600)
            flags += ("--secrets-file", str(file))
        super()._serve(role, port, *flags)


class Watcher(Client):
    def _hear(self, message):
        if message["type"] == "frame":
            self.resets.append(message["reset"])
        super()._hear(message)


def resets_after_a_resume():
    with Rotating('export * from "./players";', gateways=2) as cluster:
        watcher = Watcher(cluster.gateway_ports[0], 1, True)
        watcher.resets = []
        cluster.clients.add(watcher)
        watcher.must("join", at=cluster.middle(0))
        watcher.must_see("view")
        watcher.close()
        watcher.port, watcher.resets = cluster.gateway_ports[1], []
        require(watcher.wait(20, lambda: watcher.resets), "the second gateway sent no frame")
        return [reset for reset in watcher.resets if reset]


try:
    resets = resets_after_a_resume()
except CannotRun as why:
    print(f"cannot run: {why}")
    sys.exit(2)
print(f"FAILS: the stream was reset as `{resets[0]}`" if resets else "holds: the stream went on without a reset")
sys.exit(1 if resets else 0)
