"""What a frame holds, as testing/checker/frames.md defines it. The audit, the record check and the fuzzer use it.

Each of them reads the logs and evaluates its own game's queries. This module takes one select through one frame, and
says which changes it is owed: those whose row is in its result just before their transaction or just after it.
"""

from bisect import bisect_left
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from heapq import nsmallest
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
    need: Callable[[int, int, int], int]  # What a shard's log says, at a position, that it needs of another.
    life: Callable[[Row], Sequence[Step]]
    home: Callable[[Row], int]
    state: Callable[[Frontier], Mapping[Row, Step]]  # The frontier need not be consistent.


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
    """`old` and `new` are the row as it is shown. A change that is not `required` may come as any verb, or not at all."""

    verb: str
    old: Cells | None
    new: Cells | None
    required: bool = True


Changes = dict[tuple[int, int, Row], Change]  # By shard, position and row.


class Frame:
    """The transactions from `start`, whose true state is `state`, to `end`."""

    def __init__(self, logs: Logs, state: Mapping[Row, Step], start: Frontier, end: Frontier, floors: Frontier) -> None:
        self.logs, self.state, self.start, self.end, self.floors = logs, state, start, end, floors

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
        late = Walk(self, select, is_late=True)
        changes = late.finish()
        if late.has_waited:
            walk = Walk(self, select, is_late=False)
            early = walk.finish()
            for key in early.keys() | changes.keys():
                is_new = key[1] > self.floors.get(key[0], 0) or (key[0], key[2]) in walk.entered
                if early.get(key) != changes.get(key) and (key in changes or is_new):
                    changes[key] = (changes.get(key) or early[key])._replace(required=False)
        return changes, sorted(late.visited - self.end.keys())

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


def differences(owed: Changes, sent: Iterable[tuple[tuple[int, int, Row], Change]]) -> Iterator[tuple[str, Any, str]]:
    """Yields each flaw as "extra", "wrong" or "missing", with its change's verb and some evidence."""
    owed = dict(owed)
    for key, change in sent:
        due = owed.pop(key, None)
        if not due:
            yield "extra", change.verb, f"the {change.verb} {key} came, which is not due"
        elif due.required and change != due:
            yield "wrong", due.verb, f"{key} came as {change[:3]}, and should be {due[:3]}"
    yield from (("missing", due.verb, f"the {due.verb} {key} never came") for key, due in owed.items() if due.required)


class Walk:
    """One select on its way through a frame. A shard that joins counts at once, or as late as it may."""

    def __init__(self, frame: Frame, select: Select, is_late: bool) -> None:
        self.frame, self.logs, self.select, self.is_late = frame, frame.logs, select, is_late
        self.now: Time = (0, 0)
        self.is_after = self.has_waited = False
        self.counted, self.reached = set(frame.start), set(frame.start)
        self.visited: set[int] = set()
        # Each key, owner and owned row, with the shards that it was followed to. No floor keeps its changes there back.
        self.entered: set[tuple[int, Row]] = set()
        self.followed: dict[Row, Step | None] = {}  # The last step of each, which may be its deletion.
        self.unknown: set[Row] = set()  # Those of them that a column has come to name, until their shards count.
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
        if self.unknown or self.counted != self.reached:
            self.aim_anew()
        olds = [self.old_value(step) for step in steps]
        shown = [old and self.is_within(old) and self.aim.show(old) for old in olds]
        moves_bound = self.aim.count is not None and any(map(self.may_move_bound, steps, olds))
        self.is_after = True
        owner, destinations = self.owner, set[int]()
        if [step for step in steps if self.advance(step, destinations)]:
            self.aim_anew()
        if self.owner == owner:  # The rows of an owner that this transaction has stopped naming lead nowhere.
            self.visited |= destinations
            if destinations - self.reached:
                self.reached |= destinations
                self.aim_anew()
        for step in steps:
            is_new = step.op != "event" and step.row not in self.owned and self.is_owned(step)
            if is_new and all(map(self.shows_owned_rows, self.shards_of(step.row, step))):
                self.owned[step.row] = step
                if (step.shard, self.owner) in self.entered and step.shard == self.shard_of_owner():
                    self.entered.add((step.shard, step.row))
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
            return self.shows_owned_rows(step.shard) if step.op == "event" else self.owned.get(step.row) is step
        if self.aim.kind == "keys":
            return self.followed.get(step.row) is step and step.row not in self.unknown
        return step.shard in self.counted and (step.to is None or step.to in self.counted)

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
        """The true state of the shards that count."""
        cut = {shard: self.frame.position_before(shard, self.instant()) for shard in self.counted}
        return self.frame.state if cut == self.frame.start else self.logs.state(cut)

    def known(self) -> dict[Row, Step]:
        steps = self.followed.items()
        return {row: step for row, step in steps if step and step.value is not None and row not in self.unknown}

    def shards_of(self, row: Row, step: Step | None) -> tuple[int, int]:
        """The shard that holds a row or is its home, and the one in which its next step will be."""
        if not step or step.value is None:
            return (self.logs.home(row),) * 2
        return step.shard, step.shard if step.to is None else step.to

    def advance(self, step: Step, destinations: set[int]) -> bool:
        """Moves a followed or owned row on, and notes where an owned one goes. Returns whether to aim the select anew."""
        is_key = self.aim.kind == "keys" and step.row in self.followed
        if step.op == "arrive" and (is_key or step.row == self.owner or step.row in self.owned):
            self.entered.add((step.shard, step.row))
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
            self.visited |= set() if step.row in self.unknown else {following}
            return True
        return False

    def is_owned(self, step: Step) -> bool:
        return bool(self.owner and step.value is not None and step.row[0] in self.aim.tables and self.aim.owns(step))

    def shows_owned_rows(self, shard: int) -> bool:
        return bool(self.owner) and (shard in self.counted or shard == self.shard_of_owner())

    def shard_of_owner(self) -> int:
        return self.shards_of(self.owner, self.followed[self.owner])[1]

    def may_count(self, shard: int) -> bool:
        frame = self.frame
        if shard in frame.start or not self.is_late:
            return True
        lowest = max(frame.floors.get(shard, 0), *(self.logs.need(*place, shard) for place in frame.start.items()))
        is_ready = frame.time(shard, min(lowest, len(self.logs.stamps(shard)) - 1)) < self.now
        self.has_waited |= not is_ready
        return is_ready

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
        """Looks for the rows that columns have come to name. Returns whether the select now knows more of them."""
        self.aim, knows_more = self.select(self.known()), False
        for row in [row for row in self.aim.anchors if row not in self.followed or row in self.unknown]:
            step = self.followed[row] = self.followed[row] if row in self.followed else self.locate(row)
            shards = set(self.shards_of(row, step))
            if not step or step.value is None:  # A gateway traces an absent row back from where it is later.
                life = self.logs.life(row)
                shards |= {it.shard for it in life[life.index(step) if step else 0 :]}
            self.unknown.add(row)
            if all(map(self.may_count, shards)):
                self.unknown.remove(row)
                self.visited |= set(self.shards_of(row, step))
                knows_more = True
        return knows_more

    def aim_anew(self) -> None:
        while self.name_rows():
            pass
        self.followed = {row: self.followed[row] for row in self.aim.anchors}
        self.unknown &= self.followed.keys()
        self.reached.update(self.aim.zones)
        self.take_owner()
        self.last_rank.clear()

    def take_owner(self) -> None:
        """Reaches the owner's shards, lets those shards count whose time has come, and takes in the owner's rows there."""
        owner = None if self.aim.owner in self.unknown else self.aim.owner
        is_new = owner != self.owner
        if is_new:
            self.owner, self.owned = owner, {}
        if owner:
            step = self.followed[owner]
            self.reached |= set(self.shards_of(owner, step))
            # A gateway may or may not have to read the shard that deleted an owner before a column named it.
            if is_new and step and step.value is None and step.shard in self.frame.end.keys() - self.reached:
                self.has_waited = True
                self.reached |= set() if self.is_late else {step.shard}
        joining = {shard for shard in self.reached - self.counted if self.may_count(shard)}
        self.counted |= joining
        self.visited |= joining
        if owner and (is_new or joining):
            self.owned = {row: step for row, step in self.state().items() if self.is_owned(step)} | self.owned
