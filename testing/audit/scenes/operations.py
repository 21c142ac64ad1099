"""Waiting shards, the backup's window and `zonedb dev`."""

import json
import os
import shutil
import signal
import time

from launcher import eventually, is_ready, require
from stage import GAME, Player, World, expect, expect_receipts, scene


@scene("O15")
def stop_waiting_loses_nothing_with_intact_disks(stage):
    """One survivor is behind, and the other has the only other copy of the last commits."""
    world = World(stage).found()
    gateway, (behind, current, gone) = world.gateway(), world.nodes
    player = world.player(gateway).walk()
    world.kill(behind)
    player.walk()
    with player.walking():
        time.sleep(0.5)
        world.kill(current, gone)
    world.restart(behind)
    world.restart(current)
    require(eventually(lambda: "wait" in world.tool("status")[1], 30), "no shard waits")
    time.sleep(3)
    expect(eventually(lambda: world.tool("stop-waiting", "--no-disk-was-restored", "m2")[0], 30), "the command fails")
    later = world.player(gateway).walk()
    expect_receipts(player.receipts | later.receipts, world.player(gateway), "after `stop-waiting`")


@scene("O15")
def a_shard_waits_for_the_only_disk_that_has_a_commit(stage):
    """One survivor is behind, and the other has been wiped. The copy of the third's folder is adopted in the end."""
    world = World(stage).found()
    gateway, (behind, wiped, gone) = world.gateway(), world.nodes
    world.kill(behind)
    player = world.player(gateway).walk()
    world.kill(wiped, gone)
    shutil.rmtree(stage.folder / "live1")
    world.restart(behind)
    world.restart(wiped)
    expect(eventually(lambda: "zonedb adopt" in world.tool("status")[1], 30), "the status does not say what to do")
    expect(not world.tool("stop-waiting", "--no-disk-was-restored", "m2")[0], "`stop-waiting` claims to have ended the wait")
    time.sleep(3)
    expect("NO WRITER" in world.tool("status")[1], "the shards have gone on without their commits")
    (stage.folder / "live2").rename(stage.folder / "former")
    shutil.copytree(stage.folder / "former", stage.folder / "live2")
    world.must("adopt", "--no-disk-was-restored", "live2", "--address", f"127.0.0.1:{gone}")
    world.restart(gone)
    # The node that is behind has restarted too, so the operator must say that its disk has not gone back.
    expect(eventually(lambda: "an earlier state" in world.tool("status")[1], 30), "the status asks for no word")
    expect(*world.tool("stop-waiting", "--no-disk-was-restored", "m1"))
    expect(world.becomes_whole(), "the world does not go on from the adopted folder")
    expect_receipts(player.receipts, world.player(gateway), "after `adopt`")


@scene("B6")
def every_moment_within_keep_can_be_read(stage):
    world = World(stage, nodes=4).found()
    player = world.player(world.gateway()).walk(2)
    flags = "--to", "backup", "--keep", "8s", "--snapshot-every", "3s"
    agent = stage.spawn("agent", [stage.binary, "backup", "run", *flags], world.environment("admin-token"))
    known = []  # Times, each with the commits that had been answered by then.
    with player.walking():
        for n in range(24):
            if n in (3, 9):
                require(world.publish(f"{GAME}// {n}\n")[0], "a publish fails")
            if n == 12:
                world.must("drain", "m3")
            time.sleep(1)
            known.append((set(player.receipts.copy()), time.time()))
    agent.kill()
    agent.wait()
    ended = time.time()
    for ago in range(3, 9):
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment := int(ended) - ago + 1))
        done, said = stage.run("export", f"out{ago}", "--rows-only", "--from", "backup", "--at", at)
        expect(done or moment > ended - 3, f"the moment {ended - moment:.1f} s before the end is gone: {said}")
        if done:
            lines = (stage.folder / f"out{ago}/receipt.jsonl").read_text().splitlines()
            due = [tags for tags, when in known if when < moment - 3][-1]
            expect(due <= {json.loads(line)["row"]["tag"] for line in lines}, f"the moment {at} lacks commits")
    for listed in world.must("commands"), world.must("commands", "--from", "backup"):
        expect(listed.count("publish") == 3 and "drain" in listed, f"three publishes and a drain are not in {listed}")


@scene("O18")
def dev_has_its_data_after_ctrl_c(stage):
    stage.write("game/index.ts", GAME)
    port, credential, receipts = stage.ports.pop(0), None, {}
    for _ in range(3):
        dev = stage.spawn("dev", [stage.binary, "dev", "game", "--port", port])
        is_open = lambda: is_ready(port) and Player(port, credential).is_welcome
        expect(eventually(is_open, 60), f"`zonedb dev` does not start: {stage.said('dev')[-400:]}")
        player = Player(port, credential)
        credential = credential or player.first["credential"]
        expect_receipts(receipts, player, "after Ctrl-C")
        receipts |= player.walk(5).receipts
        dev.send_signal(signal.SIGINT)
        expect(eventually(lambda: dev.poll() is not None, 30), "`zonedb dev` does not stop")


@scene("N45", "N50")
def a_long_run_on_a_shared_core_deposes_no_writer(stage):
    """Each node shares its core with four busy loops, and all servers have had SIGHUP."""
    slow = 'const [a, b] = ["a".repeat(4e6) + "a", "a".repeat(4e6) + "b"]; while (a < b);'
    world = World(stage).found(GAME + f"export const stall = call(player, {{}}, () => {{ {slow} }});")
    world.gateway()
    player, cores = world.player(world.edge()).walk(3), sorted(os.sched_getaffinity(0))
    servers = [*world.servers.values(), world.back_up()]
    for server in servers:
        server.send_signal(signal.SIGHUP)
    for port, core in zip(world.nodes, cores * 3):
        stage.run("-apc", core, world.servers[port].pid, binary="taskset")
        for _ in range(4):
            stage.spawn("loop", ["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
    writer = lambda shard: world.status()["zones"][shard]["writer"]
    shard = player.call("clock")["shard"]
    before, answer = writer(shard), player.call("stall")
    expect(all(server.poll() is None for server in servers), "SIGHUP has ended a server")
    expect(answer["outcome"] == "rejected", f"the call ends as {answer}")
    require("too long" in answer["reason"], f"the call did not run out of time: {answer}")
    expect(writer(shard) == before, "the writer has changed")
