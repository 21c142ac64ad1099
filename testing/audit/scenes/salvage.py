"""Lost history, restores from folders, forks of backups, and loads."""

import http.server
import json
import re
import shutil
import signal
import threading
import time
from typing import ClassVar

from stage import World, expect, expect_receipts, scene

from launcher import eventually, is_listening, require


@scene("N14", "N16", "N20", "N21")
def copies_of_a_world_are_told_apart(stage):
    world, twin = World(stage).found(), World(stage, "twin")
    gateway, twin.secrets = world.gateway(), world.secrets
    receipts = world.player(gateway).walk().receipts
    folders = list(map(world.data, world.nodes))
    spare, stranger = World(stage, "spare"), World(stage, "stranger").found()
    spare.start_nodes()
    stranger.kill(*stranger.nodes)
    require(eventually(lambda: all(map(is_listening, spare.nodes)), 30), "the nodes do not listen")
    expect(not spare.tool("restore", "--from-folders", *folders)[0], "the folders of running nodes are restored")
    world.kill(*world.nodes)
    for old, new in zip(world.nodes, twin.nodes):
        shutil.copytree(world.data(old), twin.data(new))
        twin.must("adopt", "--no-disk-was-restored", twin.data(new), "--address", f"127.0.0.1:{new}")
    twin.start_nodes()
    twin.player(twin.gateway()).walk(60)
    twin.kill(*twin.servers)
    world.start_nodes()
    receipts |= world.player(world.gateway()).walk(60).receipts
    world.back_up().kill()
    verified = json.loads(world.must("backup", "verify", "--from", "backup", "--json"))
    world.must("export", "out", "--rows-only")
    minted = {row["id"] for row in world.rows("receipt")}
    world.kill(*world.servers)
    twin.start_nodes()
    agent = twin.back_up("--keep", "2s", "--snapshot-every", "2s")
    time.sleep(8)
    agent.kill()
    twin.kill(*twin.servers)
    for other in stranger, twin:
        mixed = folders[0], other.data(other.nodes[1]), folders[2]
        expect(
            not spare.tool("restore", "--from-folders", *mixed)[0], f"a restore mixes in a folder of the {other.name}"
        )
    done, said = spare.tool("restore", "--from", "backup")
    expect(not done and "--timeline" in said, f"a restore from a forked backup says {said}")
    timeline = re.search(rf"timeline (\d+), .*:{world.nodes[0]}", said)[1]
    times = lambda report: re.findall(r"\d\d:\d\d:[\d.]+Z", str(report))
    later = json.loads(world.must("backup", "verify", "--from", "backup", "--timeline", timeline, "--json"))
    expect(times(verified) and times(later) == times(verified), f"{verified} has become {later}")
    spare.must("restore", "--from", "backup", "--timeline", timeline)
    player = spare.player(spare.gateway())
    expect(player.snapshot() == receipts, "the restored world is not the one that was named")
    player.walk(40)
    fresh = {row["id"] for row in spare.rows("receipt")} - minted
    expect(len(fresh) >= 40, "a restored world has minted a key again")
    for folder in folders[0], stage.folder / "backup", stage.folder / "out":
        expect(not folder.stat().st_mode & 0o077, f"others may enter {folder.name}")
    stranger.start_nodes()
    stranger.player(stranger.gateway(), 2).walk(40)
    before = stranger.rows("receipt")
    done, said = stranger.tool("load", "out/receipt.jsonl")
    expect(
        not done and "mint" in said and stranger.rows("receipt") == before, f"a load of another world's keys: {said}"
    )


@scene("N10")
def a_world_that_has_lost_history_stops(stage):
    """With one replica, a disk that goes back in place while all nodes are down loses calls, as the guarantees allow."""
    world = World(stage, nodes=1).found(founding=["--replicas", 1])
    gateway, (node,) = world.gateway(), world.nodes
    player = world.player(gateway).walk()
    player.snapshot()
    world.servers[node].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    files, kept = world.files(node), dict(player.receipts)
    world.servers[node].send_signal(signal.SIGCONT)
    player.walk(60)
    world.kill(node)
    for path in world.files(node).keys() - files.keys():
        path.unlink()
    for path, contents in files.items():
        path.write_bytes(contents)
    world.restart(node)
    expect(eventually(lambda: gateway in world.deaths(), 40), "a gateway that has read lost transactions runs on")
    expect("HISTORY LOST" in stage.said(gateway).upper(), f"the gateway says {stage.said(gateway)[-400:]}")
    world.kill(node)
    copy = World(stage, "copy").restore("--from-folders", world.data(node))
    expect_receipts(kept, copy.player(copy.gateway()).walk(), "after the restore")


@scene("N19", "N49")
def a_file_is_read_in_one_way_or_not_at_all(stage):
    game = 'import { t, table } from "zonedb";\n'
    world = World(stage).found(game + "export const sack = table({ id: t.key(), weight: t.float(), count: t.u32() });")
    cases = [  # The weights and counts of a file, and what they mean. None is a refusal.
        ("0.5 2.0 1.250 3", [0.5, 2, 1.25, 3]),
        ("1,250 2 0,5 3", [1.25, 2, 0.5, 3]),
        ("0.125 1 -1234.567 2", [0.125, 1, -1234.567, 2]),
        ("1.250 1 2 2", None),
        ("1,250 1 2 2", None),
        ("0.5 1 1,250 2", None),
        ("0.5 1 0,5 2", None),
        ("1 1.000 2 2", None),
        ("0,5 1.000 2 2", [0.5, 1000, 2, 2]),
        ("1 1 2 2.5", None),
        ("1 1 2 1.2E+15", None),
        ("1 1 NaN 2", None),
        ("1 1 1e999 2", None),
        ("1 1 50% 2", None),
        ("1 1 2 -1", None),
    ]
    forms = [(",", "utf-8"), (";", "utf-8-sig"), ("\t", "utf-16")]
    for n, (cells, meaning, delimiter, encoding) in enumerate(case + form for case in cases for form in forms):
        cells = cells.split()
        rows = [["Sacks", "", ""], ["ID", "Weight", "Count"], [2 * n + 1, *cells[:2]], [2 * n + 2, *cells[2:]]]
        text = "".join(delimiter.join(f'"{cell}"' for cell in row) + "\r\n" for row in rows)
        (stage.folder / "sack.csv").write_bytes(text.encode(encoding))
        done, said = world.tool("load", "sack.csv", "--job", n)
        made = [row[name] for row in world.rows("sack") if row["id"] > 2 * n for name in ("weight", "count")]
        expect(done == bool(meaning) and made == (meaning or []), f"{text!r} made {made}: {said}")


class CarelessStore(http.server.BaseHTTPRequestHandler):
    """A bucket that takes every write, whatever its conditions."""

    objects: ClassVar = {}

    def answer(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b"<ListBucketResult></ListBucketResult>" if "list-type" in self.path else b""
        if self.command == "PUT":
            self.objects[self.path] = sent
        elif self.command == "GET":
            body = self.objects.get(self.path, body)
        self.send_response(404 if self.command in ("GET", "HEAD") and not body else 200)
        self.send_header("Last-Modified", self.date_time_string())
        self.send_header("ETag", '"1"')
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


@scene("N17")
def an_agent_refuses_a_store_that_ignores_conditions(stage):
    world, port = World(stage).found(), stage.ports.pop(0)
    world.env = {"AWS_ENDPOINT": f"http://127.0.0.1:{port}", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "nowhere"}
    world.env |= {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "NO_PROXY": "127.0.0.1"}
    stage.env = {name: value for name, value in stage.env.items() if not name.startswith("AWS")}
    with http.server.ThreadingHTTPServer(("127.0.0.1", port), CarelessStore) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        done, said = world.tool("backup", "run", "--to", "s3://bucket/world", seconds=30)
        store.shutdown()
    expect(not done and "conditional" in said, f"the agent says {said}")
