"""Secrets, origins and staging worlds."""

import json
import shutil
import signal
import socket
import time

from launcher import eventually, fetch, is_listening, is_ready, jwt, require, secrets_of
from stage import GAME, Player, World, expect, expect_receipts, scene


@scene("A8", "A9")
def each_secret_allows_only_its_own(stage):
    world = World(stage).found()
    gateway, edge, secrets = world.gateway(), world.edge(), world.secrets
    world.player(edge).walk(3)
    stage.write("rows.jsonl", json.dumps({"table": "player", "row": dict(id=9, at=dict(x=1, y=1), steps=0, name="")}))
    stage.write("wares.json", '{"ware": [{"id": 1, "price": 7}]}')
    commands = [["log", 0, "--picture"], ["export", "out"], ["load", "rows.jsonl"], ["share", "wares.json"]]
    commands += [["publish", "game"], ["dead-letters"], ["commands"], ["drain", "--undo", "m0"]]
    others = [None, secrets["edge-secret"], secrets["jwt-secret"]]
    for command in commands:
        for other in others:
            env = world.environment() | ({"ZONEDB_ADMIN_TOKEN": other} if other else {})
            expect(not stage.run(*command, env=env)[0], f"`zonedb {command[0]}` works with the admin token {other}")
        world.must(*command)
    for path in "/console/api/status", "/console/api/zones/0/tables/player":
        require(fetch(gateway, path, Authorization=f"Bearer {secrets['admin-token']}")[0] == 200, f"no {path}")
        expect(fetch(edge, path, Authorization=f"Bearer {secrets['admin-token']}")[0] != 200, f"an edge has {path}")
        for other in others:
            headers = {"Authorization": f"Bearer {other}"} if other else {}
            expect(fetch(gateway, path, **headers)[0] != 200, f"{path} is served for the token {other}")
    for kind in "edge-secret", "secret", "admin-token":
        expect(not Player(edge, jwt(1, secrets[kind])).is_welcome, f"a JWT that is signed with {kind} is welcomed")
    world.secrets = secrets_of("rogue") | {"secret": secrets["edge-secret"]}
    rogue = world.serve("gateway", stage.ports.pop(0), tuple(world.secrets), "--threads", 1)
    expect(not eventually(lambda: is_ready(rogue), 4), "a gateway joins the cluster with the edge secret")


@scene("A9")
def links_that_use_tls_show_nothing(stage):
    """Listens as a node would, to what a command sends. Loopback stands for another machine by `--encrypt always`."""
    port, token = stage.ports.pop(0), secrets_of("live")["admin-token"]
    with socket.create_server(("127.0.0.1", port)) as listener:
        listener.settimeout(20)
        flags = "--join", f"127.0.0.1:{port}", "--admin-token", token, "--encrypt", "always"
        stage.spawn("status", [stage.binary, "status", *flags])
        link = listener.accept()[0]
        link.settimeout(20)
        sent = link.recv(1 << 16)
    expect(sent.startswith(b"\x16\x03") and token.encode() not in sent, f"the link begins with {sent[:80]}")


@scene("A10")
def only_listed_origins_connect(stage):
    world, listed = World(stage).found(), "https://play.example.com"
    for port in world.gateway("--allow-origin", listed), world.edge("--allow-origin", listed):
        for origin in None, listed, f"http://127.0.0.1:{port}":
            expect(Player(port, origin=origin).is_welcome, f"the origin {origin} is refused")
        others = [f"{listed}.evil.test", f"{listed}:8443", "http://play.example.com", "null", "https://example.com"]
        for origin in others + [f"http://127.0.0.1.evil.test:{port}", "http://localhost.evil.test"]:
            expect(not Player(port, origin=origin).is_welcome, f"the origin {origin} is welcomed")


@scene("O12")
def secrets_rotate_under_load(stage):
    world, old, new = World(stage), secrets_of("live"), secrets_of("next")

    def offer(*sets):
        lists = {kind: [each[kind] for each in sets] for kind in old} | {"signing-secret": old["secret"]}
        lists["jwt-secret"] = [new["jwt-secret"]] + [old["jwt-secret"]] * (old in sets)
        stage.write("secrets.toml", "".join(f"{kind} = {json.dumps(each)}\n" for kind, each in lists.items()))
        stage.write("edge.toml", f"edge-secret = {json.dumps(lists['edge-secret'])}\n")

    offer(old)
    world.found(GAME, "--secrets-file", "secrets.toml")
    gateway, edge = world.gateway("--secrets-file", "secrets.toml"), world.edge("--secrets-file", "edge.toml")
    player, guest = Player(edge, jwt(1, new["jwt-secret"])).walk(2), Player(edge)
    player.snapshot()
    with player.walking():
        stage.write("secrets.toml", "secret = [")
        time.sleep(2)
        expect(world.tool("commands")[0] and world.player(edge, 2).is_welcome, "a faulty file has removed a secret")
        offer(new, old)
        time.sleep(3)
        follower = stage.spawn("follower", [stage.binary, "log", "--follow"], world.environment("admin-token"))
        leaving = world.player(edge, 2)
        require(eventually(lambda: "position" in stage.said("follower"), 10), "the follower prints nothing")
        offer(new)
        time.sleep(3)
        printed = stage.said("follower").count('"position"')
        time.sleep(2)
        expect(stage.said("follower").count('"position"') == printed, "a follower reads on with the old admin token")
        follower.kill()
        expect(not world.tool("commands")[0], "the old admin token still works")
        expect(not world.player(gateway, 2).is_welcome, "the old JWT secret still works")
        goodbye = leaving.wait(lambda message: message["type"] == "goodbye")
        expect(goodbye["error"]["code"] == "expired", f"a player of the old JWT secret is told {goodbye}")
    expect(not player.mishaps(), f"the rotation was noticed: {player.mishaps()[:5]}")
    world.secrets = new
    again = Player(edge, guest.first["credential"])
    expect(again.first.get("caller") == guest.first["caller"], "a guest has lost its key")
    expect_receipts(player.receipts, world.player(edge), "after the rotation")


@scene("O14")
def a_staging_copy_keeps_to_itself(stage):
    live = World(stage).found()
    gateway, copy = live.gateway(), World(stage, "staging")
    player = live.player(gateway).walk()
    for port in live.nodes:
        live.servers[port].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for n in range(3):
        shutil.copytree(stage.folder / f"live{n}", stage.folder / f"copy{n}")
    for port in live.nodes:
        live.servers[port].send_signal(signal.SIGCONT)
    copied, guest = dict(player.receipts), Player(gateway).first["credential"]
    require(live.becomes_whole(), "the live world does not recover from the copying")
    player = live.player(gateway).walk(3)
    player.snapshot()
    token, player.outcomes = player.heard[-1]["token"], []
    with player.walking():
        copy.start_nodes()
        require(eventually(lambda: all(map(is_listening, copy.nodes)), 30), "the staging nodes do not listen")
        copy.must("restore", "--from-folders", *(f"copy{n}" for n in range(3)))
        expect(copy.becomes_whole(), "the staging world does not become whole")
        theirs = copy.gateway()
        tester = copy.player(theirs)
        expect(tester.snapshot() == copied, "the staging world is not as it was copied")
        tester.walk()
        expect(not Player(theirs, guest).is_welcome, "the staging world takes a live guest")
        expect(not Player(gateway, Player(theirs).first["credential"]).is_welcome, "the live world takes a tester")
        crossing = copy.player(theirs, token=token).wait(lambda message: message["type"] == "frame")
        expect(crossing["reset"], "the staging world resumes a live token")
    expect(not player.mishaps(), f"the live world was disturbed: {player.mishaps()[:5]}")
    expect(not tester.receipts.keys() & live.player(gateway).snapshot().keys(), "a tester's call ran in the live world")
    expect_receipts(copied | player.receipts, live.player(gateway), "in the live world")
