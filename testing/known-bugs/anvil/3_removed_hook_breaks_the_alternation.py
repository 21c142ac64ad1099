#!/usr/bin/env python3
"""C10: a player leaves while `onDisconnect` is removed with --break-handlers, and `onConnect` later runs twice in a row.

--control: the hook is not removed.
"""

import socket
import time

from launcher import Stage, judge, require
from studio import CONTROL, HEAD, small_world
from world_kit import Client

WITHOUT = HEAD + """
export const hero = table({ id: t.key(), hooks: t.string() });
const note = (ctx, what) => {
  const row = ctx.get(hero, ctx.key);
  row ? ctx.update(hero, ctx.key, { hooks: `${row.hooks} ${what}` }) : ctx.insert(hero, { id: ctx.key, hooks: what });
};
export const arrive = onConnect(hero, (ctx) => note(ctx, "connect"));
export const look = call(hero, {}, (ctx) => ctx.get(hero, ctx.key).hooks);
"""
WITH = WITHOUT + 'export const save = onDisconnect(hero, (ctx) => note(ctx, "disconnect"));'


def check():
    with Stage() as stage:
        world = small_world(stage, WITH)
        player = Client(world, gateway := world.gateway(), 1)
        require(player.must("look") == "connect", "onConnect has not run")
        if not CONTROL:
            require(*world.publish(WITHOUT, "--break-handlers", "save"))
        player.socket.shutdown(socket.SHUT_RDWR)
        time.sleep(18)
        require(*world.publish(WITH))
        time.sleep(15)
        hooks = Client(world, gateway, 1).must("look")
        return hooks == "connect disconnect connect", f"the hooks were `{hooks}`"


judge(check)
