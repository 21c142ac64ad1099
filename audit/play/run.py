"""One run from start to end. It leaves the record in the cluster's folder."""

import asyncio
import json
import time
from random import Random

from .cluster import CannotRun, until
from .forger import forge
from .player import Player
from .schedule import TRIALS, Choice
from .sentinels import Sentinels


class Run:
    def __init__(self, cluster, world, workload, seed, players, twins, timed):
        self.cluster, self.world, self.workload, self.seed, self.twins = cluster, world, workload, seed, twins
        self.random = Random(seed)
        self.players = [Player(i, players, world, cluster, Random(f"{seed} {i}")) for i in range(players)]
        self.notes = {
            "seed": seed,
            "timed": timed,
            "world": world._asdict(),
            "faults": [],
            "never_whole": [],
            "forged": [],
        }
        self.began = time.monotonic()

    def say(self, text):
        print(f"{time.monotonic() - self.began:6.1f} s  {text}")

    async def play(self, trouble):
        """Plays until the coroutine function `trouble` returns, and then lets everything settle."""
        bots = await self.set_up()
        self.sentinels = Sentinels(self.cluster, self.world, self.seed, period_s=0.2 if self.notes["timed"] else 1)
        await self.sentinels.take_posts()
        async with asyncio.TaskGroup() as self.tasks:
            clients = [
                self.tasks.create_task(job) for p in self.players for job in (p.client.run(), p.keep_bookmarks())
            ]
            playing = [self.tasks.create_task(player.play()) for player in self.players]
            self.say(f"playing, at {time.time():.0f} s since 1970")
            await asyncio.sleep(4)
            self.notes["from"] = time.time()
            await trouble()
            await asyncio.sleep(2)
            self.notes["to"] = time.time()
            self.sentinels.stop_calling()
            self.notes["bots_gave_up"] = bots.poll() is not None
            bots.kill()
            for task in playing:
                task.cancel()
            await self.settle()
            for task in clients:
                task.cancel()
        await self.finish_record()

    async def set_up(self):
        cluster, workload = self.cluster, [self.workload, "--seed", self.seed]
        if await cluster.tool("zonedb-bench", "set-up", *workload) is None:
            raise CannotRun("the cluster could not be set up: see tools.txt")
        with open(cluster.folder / "log.jsonl", "wb") as log:
            self.log_reader = cluster.spawn("log", "zonedb", "log", "--follow", stdout=log)
        if not await until(cluster.is_whole):
            raise CannotRun("the new cluster never became whole")
        start = ["--part", "1/1", "--start-at", int(time.time()) + 5, "--result", cluster.folder / "bots.result"]
        bots = cluster.spawn("bots", "zonedb-bench", "part", *workload, *start, "--urls", ",".join(cluster.urls))
        await asyncio.sleep(2)
        return bots

    def storm(self):
        for player, victim in zip(self.players, self.players[1:] + self.players[:1]):
            self.tasks.create_task(player.storm(self.twins, victim))
        for forger in self.random.sample(self.players, 3):
            forging = forge(self.cluster.urls, forger.client.credential, forger.random, self.notes["forged"])
            self.tasks.create_task(forging)

    async def inflict(self, names):
        """One trial at a time, each with a storm of reconnections. The next comes when the cluster says it is whole."""
        status = await self.cluster.status()
        for name in self.random.sample(names, len(names)):
            trial = TRIALS[name]
            victims = trial.victims(Choice(self.cluster, status, self.random))
            fault = {"fault": name, "cost": trial.cost, "of": [v.address for v in victims], "from": time.time()}
            async with trial.fault(*victims):
                fault["began"] = time.time()
                self.say(f"{name}: {' '.join(victim.name for victim in victims)}")
                self.storm()
                await asyncio.sleep(self.random.choice(trial.holds_s))
                fault["held"] = time.time()
            await asyncio.sleep(2)
            is_whole = await until(self.cluster.is_whole)
            self.notes["faults"].append(fault | {"to": time.time()})
            status = await self.cluster.status()
            if not is_whole:
                self.notes["never_whole"].append(name)
                return

    async def endure(self, duration_s):
        """The faults come from outside, so the storms come often enough to meet some."""
        for _ in range(0, duration_s, 5):
            self.storm()
            self.tasks.create_task(self.cluster.status())
            await asyncio.sleep(5)

    async def settle(self):
        """Waits for calm, within reason. The checker says what is wrong if it does not come."""
        self.say("settling")
        clients = [player.client for player in self.players]
        for client in clients:
            client.deaf_until = client.away_until = 0
        if not self.notes["never_whole"] and not await until(self.cluster.is_whole):
            self.notes["never_whole"].append("the last fault")
        last = {}

        async def calm():
            before, lines = last.get("rows"), await self.picture()
            last["rows"] = sorted(json.dumps(line) for line in lines if "position" not in line)
            last["ends"] = {str(line["shard"]): line["position"] for line in lines if "position" in line}
            await asyncio.sleep(1)
            return lines and before == last["rows"] and not any('"chat"' in row for row in before)

        async def answered():
            return not any(client.unanswered for client in clients)

        async def caught_up():
            ends = last["ends"]
            return all(client.has_reached(ends) for client in clients) and await self.sentinels.have_reached(ends)

        for condition in (answered, calm, caught_up):
            if not await until(condition, patience_s=45):
                self.say(f"not {condition.__name__} in time")
        notes, sessions = await self.sentinels.finish()
        self.notes |= notes | {"sessions": {player.key: player.client.summary() for player in self.players} | sessions}

    async def picture(self):
        return [json.loads(line) for line in (await self.cluster.tool("zonedb", "log", "--picture") or "").splitlines()]

    async def finish_record(self):
        folder, picture = self.cluster.folder, await self.picture()
        for player in self.players:
            player.tape.file.close()
        self.notes |= {"picture": picture, "stopped_by_themselves": self.cluster.stopped_by_themselves()}
        self.notes["facts"] = self.cluster.facts
        (folder / "notes.json").write_text(json.dumps(self.notes))
        missing = {line["shard"]: line["position"] for line in picture if "position" in line}

        async def log_is_read():
            for line in (folder / "log.jsonl").read_text().split("\n")[:-1]:
                transaction = json.loads(line)
                if transaction["position"] == missing.get(transaction["shard"]):
                    del missing[transaction["shard"]]
            return not missing or self.log_reader.poll() is not None

        await until(log_is_read)
        if missing:
            raise CannotRun("`zonedb log` did not print the whole log: see log.txt")
