"""The shipped TypeScript client, as a gateway serves it, while nodes, gateways and edges fail."""

import random
import re
import shutil
import signal
import time
from pathlib import Path

from launcher import eventually, fetch, jwt, require
from stage import GAME, World, expect, scene


def download(stage, port, name="index.js"):
    if not (stage.folder / "client" / name).exists():
        stage.write(f"client/{name}", code := fetch(port, f"/zonedb/{name}")[1].decode())
        for other in re.findall(r'from\s*"\./([\w.-]+)"', code):
            download(stage, port, other)


@scene("E1", "E2", "E3", "E4", "E5", "E6")
def the_typescript_client_plays_through_faults(stage):
    require(shutil.which("node"), "there is no Node")
    world = World(stage).found()
    gateways = [world.gateway(), world.gateway()]
    edges = [world.edge(), world.edge()]
    download(stage, gateways[0])
    stage.write("client/package.json", '{"type": "module"}')
    shutil.copy(Path(__file__).with_name("clients.mjs"), stage.folder)
    tokens = [jwt(key, world.secrets["jwt-secret"]) for key in range(1, 9)]
    urls = ",".join(f"ws://127.0.0.1:{port}" for port in edges)
    node = stage.spawn("node", ["node", "--experimental-websocket", "--no-warnings", "clients.mjs", urls, *tokens])
    require(eventually(lambda: "playing" in stage.said("node"), 60), stage.said("node"))
    for n, servers in enumerate([world.nodes, edges, gateways] * 6):
        ports, how = random.sample(servers, random.choice([1, 1, 2])), random.choice(["KILL", "KILL", "STOP", "TERM"])
        for port in ports:
            world.servers[port].send_signal(getattr(signal, f"SIG{how}"))
        time.sleep(random.choice([0.3, 1.5, 3]))
        for port in ports:
            if how == "STOP":
                world.servers[port].send_signal(signal.SIGCONT)
            else:
                world.kill(port)
                world.restart(port)
        if n % 6 == 5:
            world.publish(GAME + f"export const added{n} = call(player, {{}}, () => {{}});")
        time.sleep(1)
    require(world.becomes_whole(), "the cluster does not become whole")
    node.stdin.close()
    expect(eventually(lambda: node.poll() is not None, 90), f"a call or a `ready` hangs: {stage.said('node')}")
    print(stage.said("node").splitlines()[-1])
    expect(node.returncode == 0, stage.said("node"))


@scene("E7", "E8")
def old_bindings_and_hooks_outlive_a_publish(stage):
    """The bindings, the client and the hooks are compiled before the game gains a table, a column and a variant."""
    game = GAME.replace("steps: t.u32(),", 'steps: t.u32(), mood: t.enum("calm").default("calm"),')
    world, clients = World(stage).found(game), Path(__file__).resolve().parents[3] / "clients"
    gateway = world.gateway()
    require(stage.run("generate", "game", "--out", "bindings.ts")[0], "`zonedb generate` fails")
    stage.write("package.json", '{"type": "module"}')
    packages = "typescript@5.9.3", "react@18", "react-test-renderer@18", "@types/react@18"
    require(stage.run("install", *packages, binary="npm")[0], "`npm install` fails")
    tsc = "--strict", "--skipLibCheck", "--declaration", "--target", "es2023", "--module", "nodenext"
    build = lambda path: stage.run(*tsc, path, binary=stage.folder / "node_modules/.bin/tsc")
    for name, folder in ("zonedb-client", "typescript"), ("zonedb-react", "react"):
        shutil.copytree(clients / folder / "src", stage.folder / name)
        stage.write(f"{name}/package.json", '{"type": "module", "exports": "./index.js"}')
        require(*build(f"{name}/index.ts"))
        (stage.folder / "node_modules" / name).symlink_to(stage.folder / name)
    expect(*build("bindings.ts"))
    game = game.replace(
        't.enum("calm").default("calm")', 't.enum("wild", "calm").default("calm"), age: t.u8().optional()'
    )
    game = game.replace("{ at: to, steps, name }", '{ at: to, steps, name, mood: "wild", age: 3 }')
    stage.write("game/index.ts", game + "export const added = table({ id: t.key() });")
    shutil.copy(Path(__file__).with_name("hooks.mjs"), stage.folder)
    words = "--experimental-websocket", "--no-warnings", "hooks.mjs", f"ws://127.0.0.1:{gateway}", stage.binary
    expect(*stage.run(*words, env=world.environment("admin-token"), binary="node"))


@scene("N30", "N46", "N47")
def clients_keep_guests_and_outlast_slow_links_and_refusals(stage):
    require(shutil.which("node") and shutil.which("mcs"), "there is no Node or no Mono")
    world = World(stage).found()
    gateway, here = world.gateway(), Path(__file__).resolve().parent
    download(stage, gateway)
    stage.write("client/package.json", '{"type": "module"}')
    shutil.copy(here / "links.mjs", stage.folder)
    words = "--experimental-websocket", "--no-warnings", "links.mjs", gateway, stage.ports.pop(0)
    expect(*stage.run(*words, jwt(1, world.secrets["jwt-secret"]), binary="node"))
    program = """using ZoneDb;
class Guest { static void Main(string[] servers) {
  var client = new Client(new Options { Servers = servers });
  client.Welcomed += _ => { System.Console.WriteLine(client.Me); client.Dispose(); System.Environment.Exit(0); };
  for (;;) { client.Update(); System.Threading.Thread.Sleep(10); }
} }"""
    stage.write("Guest.cs", program)
    require(
        *stage.run(
            "-langversion:7.2",
            "-out:Guest.exe",
            "Guest.cs",
            *(here.parents[2] / "clients/csharp/Runtime").rglob("*.cs"),
            binary="mcs",
        )
    )
    play = lambda home: stage.run("Guest.exe", f"ws://127.0.0.1:{gateway}", binary="mono", env={"XDG_DATA_HOME": home})
    first, again, other = (play(str(stage.folder / name)) for name in "aab")
    expect(first[0] and first == again != other, f"the guests of two starts are {first} and {again}")
