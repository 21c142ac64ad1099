#!/usr/bin/env python3
"""An exported row is loaded into the wrong column, if a rename has freed a name that another column has taken since.

`gold` is renamed to `copper`, and a later game adds a new `gold`. A deleted player comes back from the earlier export, as in
the runbook "Undo a bad publish", with its copper as gold.

--control: a migration comes with the change, so the load is refused.
"""

from launcher import Stage, judge, require
from world_kit import CONTROL, Client, World


def game(columns, more=""):
    return f"""import {{ call, migrate, t, table }} from "zonedb";
    export const player = table({{ id: t.key(), at: t.position(), {columns} }});
    export const quit = call(player, {{}}, (ctx) => ctx.delete(player, ctx.key)); {more}"""


def check():
    with Stage() as stage:
        world = World(stage).found(game("gold: t.u32().default(0)"), zones="1x1")
        line = '{"table": "player", "row": {"id": %d, "at": {"x": 1, "y": 1}, "gold": 5000}}\n'
        stage.write("players.jsonl", line % 1 + line % 2)
        world.must("load", "players.jsonl")
        world.must("export", "before")
        require(*world.publish(game('copper: t.u32().default(0).was("gold")')))
        more = "export const mint = migrate(player, () => ({}));" if CONTROL else ""
        require(*world.publish(game("copper: t.u32().default(0), gold: t.u32().default(0)", more)))
        Client(world, world.gateway(), 1).must("quit")
        stage.write("deleted.jsonl", (stage.folder / "before/player.jsonl").read_text().splitlines()[0])
        done, said = world.tool("load", "deleted.jsonl")
        if not done:
            return True, f"the load is refused: {' '.join(said.split())[:200]}"
        [[loaded, twin]] = world.export("player")
        return loaded | {"id": 2} == twin, f"the loaded player is {loaded}, and its twin that stayed is {twin}"


judge(check)
