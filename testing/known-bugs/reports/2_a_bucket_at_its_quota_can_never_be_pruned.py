#!/usr/bin/env python3
"""A bucket that has reached its quota stays full: neither an agent with a shorter --keep nor `prune` deletes anything.

Only status 507 counts as "full". A bucket's quota is 400 in MinIO, and 403 in Ceph and Garage. The script follows
backup.md: "If the store is full, start the agent again with a shorter --keep, and prune with that too".

--control: the full store answers 507.
"""

import os
import time

from bucket import Bucket
from launcher import Stage, eventually, judge, require
from studio import CONTROL, commit, has_moment_after, small_world, start_agent

GAME = """
import { call, t, table } from "zonedb";
export const hero = table({ id: t.key(), note: t.string() });
export const write = call(hero, { note: t.string() }, (ctx, { note }) => {
  if (ctx.get(hero, ctx.key)) ctx.update(hero, ctx.key, { note });
  else ctx.insert(hero, { id: ctx.key, note });
});
"""
PLACE = "s3://bucket/world"
FULL = (507, "XMinioStorageFull") if CONTROL else (400, "XMinioAdminBucketQuotaExceeded")


def check():
    with Stage() as stage:
        bucket = Bucket(stage)
        world = small_world(stage, GAME, env=bucket.env)
        player, began = world.player(world.gateway()), time.time()
        agent = start_agent(world, PLACE, "--keep", "1h", "--snapshot-every", "2s")
        require(eventually(lambda: has_moment_after(world, began), 30), "the backup does not begin")
        for _ in range(150):
            commit(player, "write", note=os.urandom(500).hex())
            time.sleep(0.1)
        quota = bucket.size()
        bucket.fault = lambda method, key: FULL if method == "PUT" and bucket.size() >= quota else None
        time.sleep(3)
        agent.terminate()
        agent.wait()
        start_agent(world, PLACE, "--keep", "4s", "--snapshot-every", "2s", name="second")
        _, said = world.tool("backup", "prune", "--from", PLACE, "--keep", "4s", "--delete")
        began = time.time()
        goes_on = eventually(lambda: has_moment_after(world, began), 30)
        deletes = sum(method == "DELETE" for method, _ in bucket.requests)
        last = " ".join(said.split())[-200:]
        return (
            goes_on,
            f"{deletes} objects were deleted, the backup {'goes on' if goes_on else 'stands'}, and prune says: {last}",
        )


judge(check)
