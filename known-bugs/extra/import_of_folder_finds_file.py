#!/usr/bin/env python3
"""logic-322: an import of "./prices/", which can only mean a folder, gets the file `prices.ts` beside that folder.

Control: there is no such file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "queries"))
from scene import CONTROL, Player, World, judge

GAME = """
import { call, t, table } from "zonedb";
import { PRICE } from "./prices/";
export const player = table({ id: t.key() });
export const price = call(player, {}, () => PRICE);
"""


class WithPrices(World):
    def _publish(self, game):
        (self.folder / "game/prices").mkdir(parents=True, exist_ok=True)
        (self.folder / "game/prices/index.ts").write_text("export const PRICE = 10;")
        if not CONTROL:
            (self.folder / "game/prices.ts").write_text("export const PRICE = 99;")
        return super()._publish(game)


def check():
    with WithPrices(GAME, 1, 1) as world:
        price = Player(world.gateway_ports[0], 1).must("price")
        return price == 10, f"`prices/index.ts` says 10, and the game got {price}"


judge(check)
