"""One run from start to end. It leaves the record in the cluster's folder."""

import asyncio
import json
import time
from random import Random

from definition import before_closings
from wire.encodings import Binary, Json

from .cluster import PATIENCE_S, CannotRun, until
from .courier import hire, read_dead_letters
from .door import PAIRED, stay_on_one_of_two, stay_through_reloads, try_the_door
from .edges import count_moves, try_tls
from .flood import flood_as_a_guest
from .forger import forge
from .game import MOST_EDITIONS, publish, try_to_harm
from .newcomers import throng
from .player import Player, Resident
from .schedule import TRIALS, Choice
from .sentinels import Sentinels

CLEAR_EVERY_S = 10
PUBLISH_EVERY_S = 55
RESIDENTS = 4


class Run:
    def __init__(self, cluster, world, workload, seed, players, twins, timed):
        self.cluster, self.world, self.workload, self.seed, self.twins = cluster, world, workload, seed, twins
        self.random = Random(seed)
        encodings = [Json] * players + [Binary] * 4
        self.players = [
            Player(i, len(encodings), world, cluster, self.random_for(i), encoding)
            for i, encoding in enumerate(encodings)
        ]
        indexes = range(len(encodings), len(encodings) + RESIDENTS) if cluster.edge_urls else []
        self.residents = [Resident(i, len(encodings), world, cluster, self.random_for(i)) for i in indexes]
        self.vacancies = players * 3 // 4
        self.notes = {
            "seed": seed,
            "timed": timed,
            "world": world._asdict(),
            "edges": cluster.edge_urls,
            "tiers": cluster.tiers(),
            "faults": [],
            "never_whole": [],
            "forged": [],
        }
        self.began = time.monotonic()

    def random_for(self, name):
        return Random(f"{self.seed} {name}")

    def say(self, text):
        print(f"{time.monotonic() - self.began:6.1f} s  {text}")

    async def play(self, trouble):
        """Plays until the coroutine function `trouble` returns, and then lets everything settle."""
        bots = await self.set_up()
        self.sentinels = Sentinels(self.cluster, self.world, self.seed, period_s=0.2 if self.notes["timed"] else 1)
        await self.sentinels.take_posts()
        doors = self.cluster.gateway_urls[:1] + self.cluster.edge_urls[:1]
        await asyncio.gather(*(try_the_door(self.cluster, url) for url in doors), try_to_harm(self.cluster))
        if self.cluster.edges:
            await try_tls(self.cluster)
        self.thronging = await throng(self.cluster, self.random_for("throng"))
        self.couriers = await hire(self.vacancies, self.world, self.cluster, self.random_for)
        self.everybody = self.players + self.residents + self.couriers
        async with asyncio.TaskGroup() as self.tasks:
            clients = [
                self.tasks.create_task(job) for p in self.everybody for job in (p.client.run(), p.keep_bookmarks())
            ]
            playing = [self.tasks.create_task(player.play()) for player in self.everybody]
            clearing = self.tasks.create_task(self.clear_dead_letters())
            self.say(f"playing, at {time.time():.0f} s since 1970")
            await asyncio.sleep(4)
            self.notes["from"] = time.time()
            await trouble()
            await asyncio.sleep(2)
            self.notes["to"] = time.time()
            self.sentinels.stop_calling()
            self.notes["bots_gave_up"] = bots.poll() is not None
            for task in playing:
                task.cancel()
            self.couriers[0].client.leave(away_s=PATIENCE_S)
            for key in PAIRED:
                clients.append(self.tasks.create_task(stay_on_one_of_two(self.cluster, key, closed := asyncio.Event())))
                await closed.wait()
            clients.append(self.tasks.create_task(stay_through_reloads(self.cluster, reloaded := asyncio.Event())))
            await reloaded.wait()
            bots.kill()  # Their leases end after the reloads' do.
            await clearing
            await self.settle()
            for task in clients:
                task.cancel()
        await self.finish_record()

    async def set_up(self):
        cluster, workload = self.cluster, [self.workload, "--seed", self.seed]
        if await cluster.tool("zonedb-bench", "set-up", *workload) is None:
            raise CannotRun("the cluster could not be set up: see tools.txt")
        await publish(cluster)
        with open(cluster.folder / "log.jsonl", "wb") as log:
            self.log_reader = cluster.spawn("log", "zonedb", "log", "--follow", stdout=log)
        if not await until(cluster.is_whole):
            raise CannotRun("the new cluster never became whole")
        start = ["--part", "1/1", "--start-at", int(time.time()) + 5, "--result", cluster.folder / "bots.result"]
        urls = ",".join(cluster.gateway_urls)
        bots = cluster.spawn("bots", "zonedb-bench", "part", *workload, *start, "--urls", urls)
        await asyncio.sleep(2)
        return bots

    def storm(self):
        for encoding in (Json, Binary):
            alike = [player for player in self.players if player.client.encoding is encoding]
            for player, victim in zip(alike, alike[1:] + alike[:1]):
                self.tasks.create_task(player.storm(self.twins, victim))
        for courier in self.couriers:
            self.tasks.create_task(courier.storm())
        for forger in self.random.sample(self.players, 3):
            forging = forge(self.cluster.urls, forger.client.credential, forger.random, self.notes["forged"])
            self.tasks.create_task(forging)

    async def clear_dead_letters(self):
        """Whatever fault there is then."""
        due = time.time() + CLEAR_EVERY_S
        while "to" not in self.notes:
            if time.time() > due:
                await read_dead_letters(self.cluster, "--clear")
                due = time.time() + CLEAR_EVERY_S
            await asyncio.sleep(0.5)

    async def publish_editions(self, duration_s):
        end = time.time() + duration_s
        while time.time() + PUBLISH_EVERY_S < end and self.cluster.edition < MOST_EDITIONS:
            await asyncio.sleep(PUBLISH_EVERY_S)
            await publish(self.cluster)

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
            await count_moves(self.cluster)
            if not is_whole:
                self.notes["never_whole"].append(name)
                return

    async def endure(self, duration_s):
        """The faults come from outside, so the storms and the editions come often enough to meet some."""
        flooding = self.tasks.create_task(flood_as_a_guest(self.cluster))
        publishing = self.tasks.create_task(self.publish_editions(duration_s - 10))
        for _ in range(0, duration_s, 5):
            self.storm()
            self.tasks.create_task(self.cluster.status())
            await asyncio.sleep(5)
        await asyncio.gather(flooding, publishing)

    async def is_one_seen_off(self):
        """The first courier stays away until then. While writers keep changing, even a long absence may run no hook."""
        courier = self.couriers[0]
        courier.client.leave(away_s=PATIENCE_S)  # It may have been between two connections.
        rows = [line["row"] for line in await self.picture() if line.get("row", {}).get("table") == "courier"]
        return any(row["key"] == courier.key and row["columns"]["came"] == row["columns"]["went"] for row in rows)

    async def settle(self):
        """Waits for calm, within reason. The checker says what is wrong if it does not come."""
        self.say("settling")
        clients = [player.client for player in self.everybody]
        await until(self.is_one_seen_off, patience_s=45)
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
            return lines and before == last["rows"] and not any('"chat"' in row or '"parcel"' in row for row in before)

        async def gone():
            """The bots and the visitors have gone offline."""
            rows = [line["row"] for line in await self.picture() if line.get("row", {}).get("table") == "courier"]
            online = sum(row["columns"]["came"] != row["columns"]["went"] for row in rows)
            staying = sum(fact["what"] == "stays" for fact in self.cluster.facts)
            return online == len(clients) + len(self.world.zones()) + staying  # A sentinel stands in each zone.

        async def answered():
            return not any(client.unanswered for client in clients)

        async def caught_up():
            ends = await asyncio.to_thread(before_closings, last["ends"], self.cluster.folder / "log.jsonl")
            return all(client.has_reached(ends) for client in clients) and await self.sentinels.have_reached(ends)

        for condition in (answered, gone, calm, caught_up):
            if not await until(condition, patience_s=45):
                self.say(f"not {condition.__name__} in time")
        await read_dead_letters(self.cluster)
        self.notes["picture"] = await self.picture()
        notes, sessions = await self.sentinels.finish()
        sessions = {player.key: player.client.summary() for player in self.everybody} | sessions
        for resident in self.residents:
            sessions[resident.key]["is_resident"] = True
        self.notes |= notes | {"sessions": sessions | self.cluster.visitors, "visits": self.thronging + notes["visits"]}

    async def picture(self):
        return [json.loads(line) for line in (await self.cluster.tool("zonedb", "log", "--picture") or "").splitlines()]

    async def finish_record(self):
        folder, picture = self.cluster.folder, self.notes["picture"]
        for player in self.everybody:
            player.tape.file.close()
        self.notes["stopped_by_themselves"] = self.cluster.stopped_by_themselves()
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
