"""Reads a record, and replays its logs into each row's life and each shard's state at every position."""

import bisect
import collections
import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path

import migrations
from cluster import COLUMNS, JUMP_SECONDS, ROWS, SKEW_SECONDS, ZONE_METRES, CannotRun, shorten

sys.path.append(str(Path(__file__).resolve().parents[1]))
from definition import Logs, home_zone

SHARED = COLUMNS * ROWS
ZONE = ZONE_METRES * 1000


def read_lines(path):
    shortened = lambda row: shorten(row) or row
    return [
        json.loads(line, object_hook=shortened if '"pad"' in line else None)
        for line in open(path)
        if line.endswith("\n")
    ]


def millimetres(place):
    return (round(place["x"] * 1000), round(place["y"] * 1000)) if place and "x" in place else None


def room_of(place: dict | None) -> tuple[str, int] | None:
    return (place["table"], place["in"]) if place and "in" in place else None


def zone_of(point, room=None):
    return home_zone(room[1], SHARED) if room else point[1] // ZONE * COLUMNS + point[0] // ZONE


# Every check of these allows some time for a thing to happen, or compares the times of different shards.
TIMED = {"L1", "A3", "C10", "D5", "G5", "G6", "O10", "T8", "T5", "T1 (late pass)", "S8 (W9)"}


def present(columns):
    return {name: value for name, value in columns.items() if value is not None}


class Findings:
    """What was broken, which of the documents' exceptions were relied on, and how much was seen."""

    def __init__(self):
        self.broken, self.excused = collections.defaultdict(list), collections.defaultdict(list)
        self.seen, self.certain = collections.Counter(), set()

    def fail(self, promise, evidence, timed=False):
        """A finding is `timed` if a machine that is slow enough could cause it. The others are certain."""
        self.broken[promise].append(evidence)
        if not timed and promise not in TIMED:
            self.certain.add(promise)

    def excuse(self, exception, evidence):
        self.excused[exception].append(evidence)

    def add(self, other):
        self.seen += other.seen
        self.certain |= other.certain
        for mine, theirs in (self.broken, other.broken), (self.excused, other.excused):
            for name, evidence in theirs.items():
                mine[name] += evidence


class Record:
    def __init__(self, folder):
        self.facts = read_lines(folder / "facts.jsonl")
        self.setup, self.times = self.facts[0], {fact["what"]: fact["t"] for fact in self.facts}
        if "end" not in self.times:
            raise CannotRun("the record is not complete")
        self.log = [entry for entry in read_lines(folder / "log.jsonl") if entry["time"] / 1e6 < self.times["end"] - 1]
        self.extras = self.setup.get("extras", [])
        # How far ahead of the truth a time in the logs may be.
        self.skew = JUMP_SECONDS if "jumps" in self.extras else SKEW_SECONDS * self.setup["clocks"]
        self.parts = {path.stem: read_lines(path) for path in folder.glob("node*.jsonl")}  # Of restored worlds.
        self.dead_letters = read_lines(folder / "dead-letters.jsonl")
        self.picture = read_lines(folder / "picture.jsonl")
        self.pebbles = migrations.set_aside(self) if "migrations" in self.extras else []
        self.clients = {path.stem: read_lines(path) for path in sorted((folder / "clients").iterdir())}
        self.faults, began = [], {}
        for fact in self.facts:
            if fact["what"] == "fault":
                began[fact["server"], fact["fault"]] = fact["t"]
            elif fact["what"] == "healed":
                self.faults.append((fact["server"], began[fact["server"], fact["fault"]], fact["t"], fact["fault"]))

    def stalls(self, start, end):
        """Says how slow the machine was in this period. That excuses nothing, but may explain it."""
        stalls = [fact for fact in self.facts if fact["what"] == "machine stalled"]
        lengths = [fact["t"] - fact["began"] for fact in stalls if fact["began"] <= end and fact["t"] >= start]
        return f"The machine stalled for {sum(lengths):.1f} s, up to {max(lengths, default=0):.1f} s at a time"

    def troubled(self, start, end):
        """The servers that were under a fault at some time in this period."""
        return {server for server, began, healed, _ in self.faults if began <= end and healed >= start}


class Step:
    """One change in a row's life, or one event."""

    __slots__ = "shard position time op row value point room owner to before after age".split()

    def __init__(self, entry, change, value):
        self.shard, self.position, self.time = entry["shard"], entry["position"], entry["time"] / 1e6
        self.op, self.row, self.to, self.value = change["op"], (change["table"], change["key"]), change.get("to"), value
        place = value and (value.get("at") or value.get("to"))
        self.point, self.owner = (
            millimetres(place),
            (place["table"], place["key"]) if place and "key" in place else None,
        )
        self.room, self.before, self.after, self.age = room_of(place), None, None, None

    def is_in(self, frontier):
        return frontier.get(self.shard, 0) >= self.position

    def __repr__(self):
        return f"{self.op} of {self.row} at {self.shard}:{self.position}"


class Shard:
    """Lists by position."""

    def __init__(self):
        self.entries, self.times, self.held, self.leaving, self.needs, self.steps = [None], [0], [{}], [{}], [{}], [[]]
        self.stamps = [0]

    @property
    def end(self):
        return len(self.entries) - 1

    def between(self, start, end):
        return (step for steps in self.steps[start + 1 : end + 1] for step in steps)


class History:
    def __init__(self, record, findings):
        self.record, self.findings = record, findings
        self.shards = [Shard() for _ in range(SHARED + 1)]
        self.notes, self.events, self.lives = [], [], collections.defaultdict(list)
        self.births, self.births_of, self.departures, self.arrivals = [], collections.defaultdict(list), {}, []
        for entry in record.log:
            self.replay(entry)
        self.link()
        self.logs = Logs(
            stamps=lambda shard: self.shards[shard].stamps,
            steps=lambda shard, position: self.shards[shard].steps[position],
            life=self.lives.__getitem__,
            home=lambda row: SHARED if row[0] in ("ware", "dial") else home_zone(row[1], SHARED),
            state=lambda frontier: {step.row: step for step in self.steps_at(frontier)},
            shared_shard=SHARED,
        )
        self.effects = collections.defaultdict(list)  # By the tag of a call: its changes, and those of its exchange.
        for note in self.notes:
            if note["what"] in ("call", "request", "replied", "returned"):
                steps = self.shards[note["entry"]["shard"]].steps[note["entry"]["position"]]
                self.effects[note.get("tag") or note["id"].split(":")[0]] += [
                    step for step in steps if step.op != "event"
                ]
        self.events_by_time = sorted(self.events, key=lambda step: step.time)
        self.event_times = [step.time for step in self.events_by_time]
        self.answered = collections.defaultdict(list)  # By shard: each answer's position and when it came, by position.
        for event in (event for events in record.clients.values() for event in events):
            if "shard" in event.get("m", {}):
                self.answered[event["m"]["shard"]].append((event["m"]["position"], event["t"]))
        for answers in self.answered.values():
            answers.sort()

    def committed_by(self, shard, position):
        """A time at which this position had certainly committed."""
        index = bisect.bisect(self.answered[shard], (position, 0))
        return min((time for _, time in self.answered[shard][index : index + 10]), default=math.inf)

    def replay(self, entry):
        shard, fail = self.shards[entry["shard"]], self.findings.fail
        if entry["position"] != shard.end + 1:
            fail("O9", f"shard {entry['shard']} has position {entry['position']} after {shard.end}")
            return
        held, leaving, steps = shard.held[-1], shard.leaving[-1], []
        if any(change["op"] != "event" for change in entry["changes"]):
            held, leaving = dict(held), dict(leaving)
        for change in entry["changes"]:
            op, row, columns = change["op"], (change["table"], change["key"]), change["columns"]
            if op == "event" and row[0] == "note":
                self.notes.append(json.loads(columns["text"]) | {"entry": entry, "time": entry["time"] / 1e6})
                continue
            if op == "release":
                leaving.pop((row, change["to"], change["seq"]), None)
                continue
            old = held.get(row)
            step = Step(
                entry,
                change,
                None if op == "delete" else present(old.value | columns if op == "update" and old else columns),
            )
            steps.append(step)
            if op == "event":
                self.events.append(step)
                continue
            is_new = op in ("insert", "arrive") or (op == "depart" and change["old"] is None)
            if is_new == bool(old):
                fail("C6", f"{step}, but the shard {'already holds' if old else 'does not hold'} that row")
            elif old and any(
                old.value.get(name) != value for name, value in (columns if op == "delete" else change["old"]).items()
            ):
                fail("C2", f"{step} does not start from what {old} left")
            if op == "arrive":
                self.arrivals.append((step, entry.get("received", {})))
            elif old:
                step.before, old.after = old, step
            else:
                self.births.append(step)
            if op in ("depart", "delete"):
                held.pop(row, None)
            else:
                held[row] = step
            if op == "depart":
                leaving[row, change["to"], change["seq"]] = self.departures[row, step.shard, step.to, change["seq"]] = (
                    step
                )
            if step.point and zone_of(step.point, step.room) != (step.to if op == "depart" else step.shard):
                fail("G2", f"{step} puts the row in the wrong zone")
        for gone in (step for step in steps if step.op in ("delete", "depart") and step.row[0] in ("player", "guild")):
            if left := [
                step
                for step in held.values()
                if step.owner == gone.row and step.position < gone.position and gone.before
            ]:
                fail("G2", f"the {gone} leaves behind what it owns: {left[0]}")
        needs = (
            shard.needs[-1] | {int(other): at for other, at in entry["needs"].items()}
            if "needs" in entry
            else shard.needs[-1]
        )
        for column, value in (
            (shard.entries, entry),
            (shard.held, held),
            (shard.leaving, leaving),
            (shard.needs, needs),
            (shard.steps, steps),
        ):
            column.append(value)
        shard.times.append(max(shard.times[-1], entry["time"] / 1e6))
        shard.stamps.append(entry.get("stamp", 0))

    def link(self):
        fail = self.findings.fail
        for step, received in self.arrivals:
            departure = self.departures.get((step.row, received.get("from"), step.shard, received.get("seq")))
            if not departure or departure.after or departure.value != step.value:
                if step.time < self.record.times["picture"]:
                    fail("C7", f"{step} is not the one arrival of an equal departure")
                continue
            step.before, departure.after = departure, step
        for departure in self.departures.values():
            if not departure.after and departure.time < self.record.times["quiet"]:
                fail("C7", f"{departure} never arrived in {departure.to}", timed=True)
        for step in sorted(self.births, key=lambda step: step.position):  # A key is only ever given a row by one shard.
            life = self.lives[step.row]
            self.births_of[step.row].append(step)
            if life and (
                life[-1].op != "delete"
                or life[-1].time > step.time + 0.1 + self.record.skew
                or life[0].shard != step.shard
            ):
                fail(
                    "G3",
                    f"{step} makes a row whose key is in use: its other life goes on to the {life[-1]}",
                    timed=life[-1].op == "delete" and life[0].shard == step.shard,
                )
            if life:
                step.before, life[-1].after = life[-1], step
            while step:
                step.age = len(life)
                life.append(step)
                step = step.after
        for note in self.notes:
            if (
                note.get("ver") is not None
            ):  # Its place in its row's life, which unlike `ver` goes on rising after a deletion.
                steps = self.shards[note["entry"]["shard"]].steps[note["entry"]["position"]]
                note["age"] = next(
                    (step.age or 0 for step in steps if step.row[1] == note["key"] and step.op != "event"), 0
                )

    def steps_at(self, frontier: dict[int, int]) -> Iterator[Step]:
        """The step that made each row what it is."""
        for number, position in frontier.items():
            shard = self.shards[number]
            yield from shard.held[position].values()
            leaving = shard.leaving[position].values()
            yield from (s for s in leaving if s.to in frontier and not (s.after and s.after.is_in(frontier)))

    def state(self, frontier):
        """The true state: for each table, the step that made each row what it is."""
        tables = collections.defaultdict(dict)
        for step in self.steps_at(frontier):
            other = tables[step.row[0]].setdefault(step.row[1], step)
            if other is not step:
                self.findings.fail(
                    "R3", f"{step.row} is in two places at {frontier}: by the {step}, and by the {other}"
                )
        return tables

    def cut(self, time):
        return {number: bisect.bisect(shard.times, time) - 1 for number, shard in enumerate(self.shards)}
