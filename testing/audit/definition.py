"""What a frame holds, as testing/checker/frames.md defines it. The audit, the record check and the fuzzer use it.

Each of them reads the logs and evaluates its own game's queries. This module takes one select through one frame, and
says which changes it is owed: those whose row is in its result just before their transaction or just after it.
"""

import json
from bisect import bisect_left
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from heapq import nsmallest
from pathlib import Path
from typing import Any, NamedTuple, Protocol

Row = tuple[str, int]
Frontier = Mapping[int, int]
Cells = dict[str, Any]
Time = tuple[int, int]  # A logical timestamp and a shard.


class Step(Protocol):
    """One change in a row's life, its arrival, or an event."""

    row: Row
    op: str
    shard: int
    position: int
    to: int | None
    value: Cells | None
    before: "Step | None"


class Logs(NamedTuple):
    stamps: Callable[[int], Sequence[int]]  # A shard's logical timestamps, by position.
    steps: Callable[[int, int], Sequence[Step]]  # Those of one transaction.
    life: Callable[[Row], Sequence[Step]]
    home: Callable[[Row], int]
    state: Callable[[Frontier], Mapping[Row, Step]]  # The frontier need not be consistent.
    shared_shard: int


def home_zone(key: int, zones: int) -> int:
    return (key % 16384 if key >= 2**52 else (key * 0x9E3779B97F4A7C15 % 2**64) >> 32) % zones


class Aim(NamedTuple):
    """A select, as the rows that it is centred on or reads a column of aim it."""

    kind: str  # One of "area", "keys", "owner" and "shared".
    tables: Container[str]
    admits: Callable[[Step], Any]  # Whether a value is in its scope and passes its filters.
    show: Callable[[Step], Cells]
    anchors: Iterable[Row] = ()  # Those rows, and the keys or the owner that it names.
    zones: Iterable[int] = ()
    owner: Row | None = None
    owns: Callable[[Step], bool] | None = None
    rank: Callable[[Step], Any] | None = None
    count: int | None = None  # Of a nearest K or a limit.


Select = Callable[[Mapping[Row, Step]], Aim]


class Change(NamedTuple):
    """`old` and `new` are the row as it is shown."""

    verb: str
    old: Cells | None
    new: Cells | None


Changes = dict[tuple[int, int, Row], Change]  # By shard, position and row.


class Frame:
    """The transactions from `start`, whose true state is `state`, to `end`."""

    def __init__(self, logs: Logs, state: Mapping[Row, Step], start: Frontier, end: Frontier) -> None:
        self.logs, self.state, self.start, self.end = logs, state, start, end

    def time(self, shard: int, position: int) -> Time:
        return self.logs.stamps(shard)[position], shard

    def position_before(self, shard: int, now: Time) -> int:
        stamps = self.logs.stamps(shard)
        before = bisect_left(stamps, now[0] + (shard < now[1]), lo=1) - 1
        return max(self.start.get(shard, 0), min(before, self.end.get(shard, before)))

    @cached_property
    def transactions(self) -> list[tuple[Time, Sequence[Step]]]:
        first = min(
            (self.time(shard, at + 1) for shard, at in self.start.items() if at < self.end[shard]), default=None
        )
        spans = ((shard, self.position_before(shard, first), last) for shard, last in self.end.items() if first)
        places = ((shard, at) for shard, after, last in spans for at in range(after + 1, last + 1))
        return sorted((self.time(*place), steps) for place in places if (steps := self.logs.steps(*place)))

    def owed(self, select: Select) -> tuple[Changes, list[int]]:
        """The changes that a select is owed, and the shards that it reaches and the frame does not read."""
        walk = Walk(self, select)
        return walk.finish(), sorted((walk.reached | walk.visited) - self.end.keys())

    def disorder(self, ops: Sequence[dict[str, Any]]) -> Iterator[str]:
        """Finds changes that are out of order, and rows that enter or leave when they need not."""
        last = max((index for index, op in enumerate(ops) if "shard" in op), default=-1)
        reached, entered = (0, 0), set()
        for index, op in enumerate(ops):
            row = op["table"], op["key"]
            if "shard" in op:
                is_logged = op["position"] <= self.end.get(op["shard"], 0)
                if not is_logged or reached > (reached := self.time(op["shard"], op["position"])):
                    yield f"{op} is out of order, or beyond the frame"
            elif index < last:
                following = ops[index + 1]
                verbs = ("update", "remove") if op["op"] == "enter" else ("enter", "insert")
                if (following["table"], following["key"]) != row or following["op"] not in verbs:
                    yield f"{op} comes between changes that do not need it"
            elif op["op"] == "enter":
                entered.add(row)
            elif row in entered:
                yield f"{row} enters only to leave"


def unevenness(logs: Logs, end: Frontier) -> Iterator[str]:
    """Finds the zones that stop short of a frame's timestamp, which is the greatest of its zones' timestamps."""
    zones = [(shard, at, logs.stamps(shard)) for shard, at in end.items() if shard != logs.shared_shard]
    latest = max((stamps[at] for _, at, stamps in zones), default=0)
    for shard, at, stamps in zones:
        if at + 1 < len(stamps) and stamps[at + 1] <= latest:
            yield f"{end} goes on to the timestamp {latest}, and lacks {shard}:{at + 1} of {stamps[at + 1]}"


def differences(owed: Changes, sent: Iterable[tuple[tuple[int, int, Row], Change]]) -> Iterator[tuple[str, Any, str]]:
    """Yields each flaw as "extra", "wrong" or "missing", with its change's verb and some evidence."""
    owed = dict(owed)
    for key, change in sent:
        due = owed.pop(key, None)
        if not due:
            yield "extra", change.verb, f"the {change.verb} {key} came, which is not due"
        elif change != due:
            yield "wrong", due.verb, f"{key} came as {change}, and should be {due}"
    yield from (("missing", due.verb, f"the {due.verb} {key} never came") for key, due in owed.items())


class Walk:
    """One select on its way through a frame. It reads a shard from the instant at which it reaches it."""

    def __init__(self, frame: Frame, select: Select) -> None:
        self.frame, self.logs, self.select = frame, frame.logs, select
        self.now: Time = (0, 0)
        self.is_after = False
        self.reached = set(frame.start)
        self.visited: set[int] = set()  # The shards into which it has followed a row.
        self.followed: dict[Row, Step | None] = {}  # The last step of each, which may be its deletion.
        self.owner: Row | None = None
        self.owned: dict[Row, Step] = {}
        self.last_rank: list[Any] = []  # Empty until it is needed. It then has the rank of a full result's last row.
        self.aim = select({})
        while new := [row for row in self.aim.anchors if row not in self.followed]:
            self.followed |= {row: frame.state.get(row) for row in new}
            self.aim = select(self.known())
        self.take_owner()

    def finish(self) -> Changes:
        changes: Changes = {}
        for now, steps in self.frame.transactions:
            self.now = now
            if steps := [step for step in steps if step.row[0] in self.aim.tables or step.row in self.followed]:
                changes |= self.take(steps)
        return changes

    def take(self, steps: Sequence[Step]) -> Changes:
        self.is_after = False
        olds = [self.old_value(step) for step in steps]
        shown = [old and self.is_within(old) and self.aim.show(old) for old in olds]
        moves_bound = self.aim.count is not None and any(map(self.may_move_bound, steps, olds))
        self.is_after = True
        owner, destinations = self.owner, set[int]()
        if [step for step in steps if self.advance(step, destinations)]:
            self.aim_anew()
        # The rows of an owner that this transaction has stopped naming lead nowhere.
        if self.owner == owner and destinations - self.reached:
            self.take_owner(destinations)
            self.last_rank.clear()
        for step in steps:
            is_new = step.op != "event" and step.row not in self.owned and self.is_owned(step)
            if is_new and self.reached.issuperset(self.shards_of(step.row, step)):
                self.owned[step.row] = step
        if moves_bound:
            self.last_rank.clear()
        changes = {}
        for step, old, was in zip(steps, olds, shown):
            if step.row[0] in self.aim.tables and not (step.op == "arrive" and (old or self.aim.kind == "keys")):
                was = was if isinstance(was, dict) else None
                new = self.aim.show(step) if self.is_in_state(step) and self.is_within(step) else None
                verb = "insert" if was is None else "remove" if new is None else "update"
                if was != new:
                    changes[step.shard, step.position, step.row] = Change(
                        "event" if step.op == "event" else verb, was, new
                    )
        return changes

    def may_move_bound(self, step: Step, old: Step | None) -> bool:
        if step.op == "event" or step.row[0] not in self.aim.tables:
            return False
        was, stays = bool(old and self.is_within(old)), step.value is not None and self.is_within(step)
        return was != stays or was and (step.op == "depart" or self.aim.rank(old) == self.last_rank[0])

    def old_value(self, step: Step) -> Step | None:
        """The step before this one, if the select's state has that."""
        before = step.before
        return before if before and step.row[0] in self.aim.tables and self.is_in_state(before) else None

    def is_in_state(self, step: Step) -> bool:
        if step.value is None:
            return False
        if self.aim.kind == "owner":
            is_heard = self.owner is not None and step.shard in self.reached
            return is_heard if step.op == "event" else self.owned.get(step.row) is step
        if self.aim.kind == "keys":
            return self.followed.get(step.row) is step
        return step.shard in self.reached and (step.to is None or step.to in self.reached)

    def is_within(self, step: Step) -> bool:
        aim = self.aim
        if not aim.admits(step):
            return False
        if aim.count is None:
            return True
        if not self.last_rank:
            rows = {"owner": lambda: self.owned, "keys": self.known}.get(aim.kind, self.state)().values()
            ranks = nsmallest(aim.count, (aim.rank(it) for it in rows if it.row[0] in aim.tables and aim.admits(it)))
            self.last_rank.append(ranks[-1] if 0 < len(ranks) == aim.count else None)
        return aim.count > 0 and (self.last_rank[0] is None or aim.rank(step) <= self.last_rank[0])

    def instant(self) -> Time:
        return self.now[0], self.now[1] + self.is_after

    def state(self) -> Mapping[Row, Step]:
        """The true state of the shards that the select reads."""
        cut = {shard: self.frame.position_before(shard, self.instant()) for shard in self.reached}
        return self.frame.state if cut == self.frame.start else self.logs.state(cut)

    def known(self) -> dict[Row, Step]:
        steps = self.followed.items()
        return {row: step for row, step in steps if step and step.value is not None}

    def shards_of(self, row: Row, step: Step | None) -> tuple[int, int]:
        """The shard that holds a row or is its home, and the one in which its next step will be."""
        if not step or step.value is None:
            return (self.logs.home(row),) * 2
        return step.shard, step.shard if step.to is None else step.to

    def advance(self, step: Step, destinations: set[int]) -> bool:
        """Moves a followed or owned row on, and notes where an owned one goes. Returns whether to aim the select anew."""
        following = self.shards_of(step.row, step)[1]
        if step.before and self.owned.get(step.row) is step.before:
            del self.owned[step.row]
            if self.is_owned(step):
                self.owned[step.row] = step
                destinations.add(following)
        if step.row not in self.followed or step.op == "event":
            return False
        last = self.followed[step.row]
        is_birth = step.op != "arrive" and (not step.before or step.before.value is None)
        if step.before is last if last else is_birth and step.shard == self.logs.home(step.row):
            self.followed[step.row] = step
            self.visited.add(following)
            return True
        return False

    def is_owned(self, step: Step) -> bool:
        return bool(self.owner and step.value is not None and step.row[0] in self.aim.tables and self.aim.owns(step))

    def locate(self, row: Row) -> Step | None:
        """A row's last step so far, which is no earlier than the frame's start has it."""
        life, frame = self.logs.life(row), self.frame
        index = next(
            (i for i in range(len(life), 0, -1) if life[i - 1].position <= frame.start.get(life[i - 1].shard, 0)), 0
        )
        while index < len(life) and life[index].position <= frame.position_before(life[index].shard, self.instant()):
            index += 1
        return life[index - 1] if index else None

    def name_rows(self) -> bool:
        """Looks for the rows that columns have come to name. Returns whether there were any."""
        self.aim = self.select(self.known())
        new = {row: self.locate(row) for row in self.aim.anchors if row not in self.followed}
        self.followed |= new
        self.visited.update(*(self.shards_of(row, step) for row, step in new.items()))
        return bool(new)

    def aim_anew(self) -> None:
        while self.name_rows():
            pass
        self.followed = {row: self.followed[row] for row in self.aim.anchors}
        self.reached.update(self.aim.zones)
        self.take_owner()
        self.last_rank.clear()

    def take_owner(self, destinations: Iterable[int] = ()) -> None:
        """Reaches the owner's shards and those that its rows have left for, and takes in the owner's rows there."""
        owner, had_reached = self.aim.owner, len(self.reached)
        is_new = owner != self.owner
        if is_new:
            self.owner, self.owned = owner, {}
        if owner:
            self.reached.update(destinations, self.shards_of(owner, self.followed[owner]))
            if is_new or len(self.reached) > had_reached:
                self.owned = {row: step for row, step in self.state().items() if self.is_owned(step)} | self.owned


def is_closing(transaction: Mapping[str, Any]) -> bool:
    """Whether a line of `zonedb log` is one that no stream needs to pass."""
    is_empty = not (transaction["changes"] or "received" in transaction or "needs" in transaction)
    return is_empty and transaction["cause"]["kind"] == "upkeep"


def before_closings(ends: Mapping[str, int], log: Path) -> dict[str, int]:
    """Where each shard's last run of closings begins, as far as a file that is still being written tells."""
    lines = (json.loads(line) for line in log.read_text().split("\n")[:-1] if '"upkeep"' in line)
    closings = {(str(line["shard"]), line["position"]) for line in lines if is_closing(line)}
    return {shard: next(at for at in range(end, -1, -1) if (shard, at) not in closings) for shard, end in ends.items()}
