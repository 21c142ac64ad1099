"""Providers' JWTs, guests' secrets, and clients of another release or history."""

import contextlib
import functools
import http.server
import json
import subprocess
import threading
import time

from stage import GAME, Player, World, expect, scene

from launcher import WebSocket, base64url, eventually, is_ready, jwt, now, require
from wire.encodings import Binary


def rsa_key(path):
    """Makes a key, and returns its public half as a JWK."""
    subprocess.run(["openssl", "genrsa", "-out", path, "2048"], check=True, capture_output=True)
    modulus = subprocess.check_output(["openssl", "rsa", "-in", path, "-noout", "-modulus"], text=True).partition("=")[
        2
    ]
    return {"kty": "RSA", "kid": "only", "alg": "RS256", "e": "AQAB", "n": base64url(bytes.fromhex(modulus)).decode()}


class QuietFiles(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


@scene("N24", "N48")
def a_providers_tokens_get_in_only_as_documented(stage):
    port = stage.ports.pop(0)
    issuer, files = f"http://127.0.0.1:{port}", functools.partial(QuietFiles, directory=stage.folder / "web")
    stage.write("web/.well-known/openid-configuration", json.dumps({"issuer": issuer, "jwks_uri": f"{issuer}/keys"}))
    stage.write("web/keys", json.dumps({"keys": [rsa_key(stage.folder / "first")]}))
    world = World(stage).found(GAME + 'export const ban = call(player, {}, () => {}).requires("gm");')

    def sign_in(key="first", **claims):
        claims = {"sub": "1", "exp": int(time.time()) + 600, "iss": issuer} | claims
        signed = base64url(b'{"alg":"RS256","kid":"only"}') + b"." + base64url(json.dumps(claims).encode())
        signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", stage.folder / key], input=signed)
        return Player(gateway, (signed + b"." + base64url(signature)).decode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), files) as provider:
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        flags = "--jwt-key-set", f"{issuer}/.well-known/openid-configuration", "--jwt-audience", "game", "--threads", 1
        gateway = world.serve("gateway", stage.ports.pop(0), ("secret", "admin-token"), *flags)
        require(eventually(lambda: is_ready(gateway) and sign_in(aud="game").is_welcome, 30), stage.said(gateway))
        for claims in {"aud": ["shop", "game"]}, {"client_id": "game"}, {"azp": "game"}:
            expect(sign_in(**claims).is_welcome, f"{claims} is refused")
        wrong = [{}, {"aud": "shop"}, {"aud": "shop", "azp": "game"}, {"client_id": "shop", "azp": "game"}]
        for claims in wrong + [{"aud": "game", "iss": other} for other in (f"{issuer}/tenant", "", None)]:
            expect(not sign_in(**claims).is_welcome, f"{claims} gets in")
        for roles, outcome in ("gm", "committed"), (["a", "gm"], "committed"), ("former gm", "refused"):
            expect(sign_in(aud="game", roles=roles).call("ban")["outcome"] == outcome, f"{roles} is not {outcome}")
        second = rsa_key(stage.folder / "second")
        expect(not sign_in("second", aud="game").is_welcome, "a key that the provider does not list is accepted")
        stage.write("web/keys", json.dumps({"keys": [second]}))
        expect(eventually(lambda: sign_in("second", aud="game").is_welcome, 30), "a new key is not fetched")
        provider.shutdown()


@scene("N22")
def a_gateway_without_the_guests_secret_stops(stage):
    world = World(stage).found()
    guest = Player(gateway := world.gateway()).walk(3)
    world.kill(gateway)
    stage.write("other.toml", 'signing-secret = "another-secret-0123456789abcdef"')
    world.restart(gateway, "--secrets-file", "other.toml")
    expect(eventually(world.deaths, 30) and "--abandon-guests" in stage.said(gateway), "the gateway runs on")
    again = Player(world.gateway(), guest.first["credential"])
    expect(again.first.get("caller") == guest.first["caller"], "the guest is lost")


def call_in_binary(port, credential, **hello):
    """Sends a `step` right behind the hello if the encoding can, and returns the welcome and the answer."""
    link, encoding, heard = WebSocket(port, Binary.subprotocol, seconds=20), Binary(), {}
    args = {"tag": 1, "to": {"x": 1, "y": 1}, "name": ""}
    call = {
        "type": "call",
        "number": 1,
        "settled_below": 1,
        "born": time.time_ns() // 1000,
        "name": "step",
        "args": args,
    }
    unsent = dict(type="hello", credential=credential, session=time.time_ns() >> 16, connection=1, **hello), call
    while "answer" not in heard:
        for data in encoding.ready(*unsent):
            link.send(data, Binary.opcode)
        require(data := link.receive(now() + 30), "no answer comes")
        unsent, heard = (), heard | {each["type"]: each for each in map(json.loads, encoding.decode(bytes(data)))}
    return heard["welcome"], heard["answer"]


@scene("N28", "N29")
def clients_of_another_release_or_history_have_no_effect(stage):
    world = World(stage).found()
    gateway = world.gateway()
    old = world.player(gateway, subprotocol="zonedb.v1.json")
    expect("upgrade" in str(old.first).lower() and not old.is_welcome, f"an old client is told {old.first}")
    with contextlib.suppress(OSError):
        old.step()
    expect(not world.rows("receipt"), "an old client's call has run")
    welcome, answer = call_in_binary(gateway, jwt(1, world.secrets["jwt-secret"]))
    require(answer["outcome"] == "committed", f"a binary call ends as {answer}")
    world.kill(*world.servers)
    copy = World(stage, "copy").restore("--from-folders", *map(world.data, world.nodes))
    for port in copy.gateway(), copy.edge():
        _, answer = call_in_binary(port, jwt(1, copy.secrets["jwt-secret"]), history=welcome["history"])
        expect(answer.get("error", {}).get("code") == "bad_arguments", f"another history's arguments get {answer}")
    expect(len(copy.rows("receipt")) == 1, "a call of another history has run")
