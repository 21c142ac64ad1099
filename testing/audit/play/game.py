"""The game that is played: Driftmere with post.ts, in editions that follow one another."""

import re
import time
from pathlib import Path

from .cluster import until

AUDIT = Path(__file__).resolve().parents[1]
MOST_EDITIONS = 9
HARMS = {
    "a column dropped": ("  ...marks(),\n", ""),
    "a type narrowed": ("t.int(-(2 ** 50), 2 ** 50)", "t.int(0, 2 ** 50)"),
    "a column retyped without a migration": ("t.bool().default(false)", "t.u8().default(1)"),
    "a column renamed without its old name": ("proud: t.bool().default(false)", "vain: t.bool().default(false)"),
    "a handler removed": ("export const unwrap =", "export const unpack ="),
    "a handler's parameter changed": ("ring = handler({ serial: t.u32() }", "ring = handler({ serial: t.string() }"),
}


def write(cluster, edition, harm=("", "")):
    handlers = "".join(f"export const express_{n} = express(); " for n in range(1, edition + 1))
    source = (AUDIT / "post.ts").read_text().replace("EDITION = 1;", f"EDITION = {edition};").replace(*harm)
    source = re.sub("export const express_1 .*", f"{handlers}const newest = express_{edition};", source)
    folder = cluster.folder / "game"
    folder.mkdir(exist_ok=True)
    # The criers say far more than a player may.
    before, after = (AUDIT.parents[1] / "games/driftmere/index.ts").read_text().split("bytesEach: 4096")
    (folder / "driftmere.ts").write_text(f"{before}bytesEach: 1 << 20{after}")
    (folder / "index.ts").write_text(source)
    return folder


async def publish(cluster):
    """The next edition. It tries until the directory takes it."""
    cluster.edition += 1
    began, folder = time.time(), write(cluster, cluster.edition)

    async def is_published():
        return await cluster.tool("zonedb", "publish", folder) is not None

    cluster.note("published", edition=cluster.edition, began=began, returned=await until(is_published))


async def try_to_harm(cluster):
    """Games that would lose data or letters. That each is sound in itself shows by `zonedb generate`."""
    for name, harm in HARMS.items():
        folder = write(cluster, cluster.edition, harm)
        is_sound = await cluster.tool("zonedb", "generate", folder) is not None
        is_taken = await cluster.tool("zonedb", "publish", folder) is not None
        cluster.note("harmful game", harm=name, is_sound=is_sound, is_taken=is_taken)
