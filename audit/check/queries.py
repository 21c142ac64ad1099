"""Driftmere's queries, evaluated as docs/guarantees.md defines them.

Each gives, for a true state, its `result`, the `shards` that the frontier must have, and the `changes` of a frame
from there to some end. A change is a step with the row as shown before and after it.
"""

from math import inf

from .record import Broken, millimetres

TABLES = ["player", "npc", "prop", "item", "chat"]


def make(history, caller, query, args):
    kinds = View, City, Follow, Inventory, Round, Colleagues
    return next(kind for kind in kinds if kind.__name__.lower() == query)(history, caller, args)


def life_after(step, end):
    """The steps from this one on that the end includes."""
    while step and step.is_in(end):
        yield step
        step = step.after


class Query:
    tables = TABLES  # The first is the player's.

    def __init__(self, history, caller, args):
        self.history, self.caller, self.args = history, caller, args

    def in_edition(self, _edition):
        """The query as that edition defines it, which is this very one unless it is redefined."""
        return self

    def misjudged(self, _state, _start, _end, _floors):
        """The steps of a frame that its query would match otherwise, if it were aimed as it was when they happened."""
        return []

    def holders(self, row, state, frontier):
        """The shards that say where a row is, or that it has not been made yet."""
        if row in state:
            return {state[row].shard, state[row].to} - {None}
        first = self.history.first.get(row)
        if first and first.is_in(frontier):
            raise Broken("one place", f"{row} exists, but is nowhere at {frontier}")
        return {first.shard} if first else set()

    def life_between(self, row, state, end):
        return life_after(state[row].after if row in state else self.history.first.get(row), end)


class Area(Query):
    def passes(self, step):
        kinds, hp_below = self.args.get("kinds"), self.args.get("hp_below")
        if step.row[0] not in self.tables or (kinds is not None and step.row[0] not in kinds):
            return False
        return hp_below is None or step.value.get("hp", hp_below) < hp_below

    def changes(self, state, start, end):
        matches = self.aim(state)

        def shown(step):
            return step.public if step and step.point and matches(step) else None

        for shard in start:
            for step in self.history.steps_between(shard, start[shard], end[shard]):
                if step.op != "arrive":
                    yield step, shown(step.before), shown(step)
                elif step.before.shard not in start:
                    yield step, None, shown(step)


class City(Area):
    def result(self, state):
        matches = self.aim(state)
        return {row: step.public for row, step in state.items() if step.point and matches(step)}

    def aim(self, _state):
        (x0, y0), (x1, y1) = millimetres(self.args["min"]), millimetres(self.args["max"])
        return lambda step: x0 <= step.point[0] < x1 and y0 <= step.point[1] < y1 and self.passes(step)

    def shards(self, _state, _frontier):
        (x0, y0), (x1, y1) = millimetres(self.args["min"]), millimetres(self.args["max"])
        zones = self.history.world.zones()
        return {
            shard
            for shard, left, top, right, bottom in zones
            if x0 <= right and left < x1 and y0 <= bottom and top < y1
        }


class View(Area):
    def __init__(self, *args):
        super().__init__(*args)
        self.me, self.radius_squared = (self.tables[0], self.caller), round(self.args["radius"] * 1000) ** 2
        self.last_state = self.last_nearest = None

    def ranks(self, state, steps):
        """For those of the steps that are in range and pass the filters: distance squared, key, table and step."""
        if self.me not in state:
            return []
        (x, y), most = state[self.me].point, self.radius_squared
        return [
            (far, step.row[1], self.tables.index(step.row[0]), step)
            for step in steps
            if (at := step.point) and (far := (at[0] - x) ** 2 + (at[1] - y) ** 2) <= most and self.passes(step)
        ]

    def nearest(self, state):
        if self.last_state is not state:  # One frame's state is asked about again as the next one's start.
            self.last_state, self.last_nearest = (
                state,
                sorted(self.ranks(state, state.values()))[: self.args.get("nearest")],
            )
        return self.last_nearest

    def result(self, state):
        return {step.row: step.public for *_, step in self.nearest(state)}

    def aim(self, state):
        nearest = self.nearest(state)
        furthest = nearest[-1][:3] if len(nearest) == self.args.get("nearest") else None
        return lambda step: any(not furthest or rank[:3] <= furthest for rank in self.ranks(state, [step]))

    def misjudged(self, state, start, end, floors):
        history, joined = self.history, end.keys() - start.keys()
        # A shard cannot join below where the client has seen it, nor below what the others need of it already.
        had = start | {shard: floors.get(shard, 0) for shard in joined} if joined else {}
        forced = max((history.shards[shard].stamps[at] for shard, at in had.items()), default=0)
        moves = list(self.life_between(self.me, state, end))
        for move, until in zip(moves, [*map(history.stamp_of, moves[1:]), inf]):
            since, then = max(history.stamp_of(move), forced), {self.me: move} if move.point else {}
            for shard, last in end.items():
                after = max(start.get(shard, 0), history.position_by_stamp(shard, since))
                for step in history.steps_between(shard, after, min(last, history.position_by_stamp(shard, until))):
                    values = [it for it in (step, None if step.op == "arrive" else step.before) if it]
                    if shard in start:
                        is_wrong = any(bool(self.ranks(state, [it])) != bool(self.ranks(then, [it])) for it in values)
                    else:
                        # A clock that was ahead leaves later stamps on what happened long before.
                        is_recent = history.time_of(move) <= history.time_of(step)
                        is_wrong = is_recent and step.op != "depart" and self.ranks(then, values)
                    if is_wrong:
                        yield f"the {step} follows the {move}"

    def shards(self, state, frontier):
        shards = self.holders(self.me, state, frontier)
        if self.me in state:
            x, y = state[self.me].point
            for shard, left, top, right, bottom in self.history.world.zones():
                if max(left - x, 0, x - right) ** 2 + max(top - y, 0, y - bottom) ** 2 <= self.radius_squared:
                    shards.add(shard)
        return shards


class Round(View):
    tables = ("courier",)

    def __init__(self, history, caller, _args, edition=0):
        super().__init__(history, caller, {"radius": 20 + edition})
        self.edition = edition

    def in_edition(self, edition):
        return self if edition == self.edition else Round(self.history, self.caller, {}, edition)


class Follow(Query):
    def rows(self):
        return {("player", key) for key in self.args["players"]}

    def shown(self, step):
        return step and step.public

    def result(self, state):
        return {row: self.shown(state[row]) for row in self.rows() if row in state}

    def shards(self, state, frontier):
        return set().union(*(self.holders(row, state, frontier) for row in self.rows()))

    def changes(self, state, _start, end):
        for row in self.rows():
            for step in self.life_between(row, state, end):
                yield step, self.shown(step.before), self.shown(step)


class Colleagues(Follow):
    def rows(self):
        return {("courier", key) for key in self.args["keys"]}


class Inventory(Follow):
    def rows(self):
        return {("player", self.caller)}

    def shown(self, step):
        return step and step.value

    def carried(self, state):
        return {row: step for row, step in state.items() if step.owner == self.caller}

    def result(self, state):
        return super().result(state) | {row: step.value for row, step in self.carried(state).items()}

    def shards(self, state, frontier):
        return (
            super().shards(state, frontier).union(*(self.holders(row, state, frontier) for row in self.carried(state)))
        )

    def changes(self, state, start, end):
        yield from super().changes(state, start, end)
        carried, beginnings = self.carried(state), self.beginnings(state, start, end)
        for row in carried.keys() | {step.row for step in beginnings}:
            begun = sorted((step for step in beginnings if step.row == row), key=lambda step: step.age)
            shown = carried[row].value if row in carried else None
            step = carried[row].after if shown else begun[0]
            while step and (step.is_in(end) or begun and step.age < begun[-1].age):
                new = step.value if step.owner == self.caller and (shown or step in beginnings) else None
                yield step, shown, new
                shown, step = new, step.after

    def beginnings(self, state, start, end):
        """The steps at which a row may begin to be followed."""
        stretches = [(shard, start[shard], end[shard]) for shard in start]
        entered = None
        for step in self.life_between(("player", self.caller), state, end):
            if step.op == "arrive" and step.shard not in start:
                entered = step
            elif step.op == "depart" and entered:
                stretches.append((step.shard, entered.position - 1, step.position))
                entered = None
        if entered:
            stretches.append((entered.shard, entered.position - 1, end[entered.shard]))
        steps = (step for stretch in stretches for step in self.history.owned_between(self.caller, *stretch))
        return {step for step in steps if step.op != "depart" or step.to in start}
