"""Driftmere's queries, evaluated as testing/checker/frames.md defines them.

Each gives, for a true state, its `result` and the `shards` that the frontier must have. Its `selects` are what
definition.py takes through a frame.
"""

from definition import Aim, Select

from .record import Broken, millimetres

TABLES = ["player", "npc", "prop", "item", "chat"]


def make(history, caller, query, args):
    kinds = View, City, Follow, Inventory, Round, Colleagues
    return next(kind for kind in kinds if kind.__name__.lower() == query)(history, caller, args)


class Query:
    tables = TABLES  # The first is the player's.

    def __init__(self, history, caller, args):
        self.history, self.caller, self.args = history, caller, args

    def in_edition(self, _edition):
        """The query as that edition defines it, which is this very one unless it is redefined."""
        return self

    def holders(self, row, state, frontier):
        """The shards that say where a row is, or that it has not been made yet."""
        if row in state:
            return {state[row].shard, state[row].to} - {None}
        first = self.history.first.get(row)
        if first and first.is_in(frontier):
            raise Broken("one place", f"{row} exists, but is nowhere at {frontier}")
        return {first.shard} if first else set()


class Area(Query):
    def passes(self, step):
        kinds, hp_below = self.args.get("kinds"), self.args.get("hp_below")
        if step.row[0] not in self.tables or (kinds is not None and step.row[0] not in kinds):
            return False
        return hp_below is None or step.value.get("hp", hp_below) < hp_below

    def selects(self) -> list[Select]:
        return [self.select]


class City(Area):
    def result(self, state):
        matches = self.aim(state)
        return {row: step.public for row, step in state.items() if step.point and matches(step)}

    def aim(self, _state):
        (x0, y0), (x1, y1) = millimetres(self.args["min"]), millimetres(self.args["max"])
        return lambda step: x0 <= step.point[0] < x1 and y0 <= step.point[1] < y1 and self.passes(step)

    def select(self, rows: dict) -> Aim:
        matches = self.aim(rows)
        return Aim("area", self.tables, lambda step: step.point and matches(step), lambda step: step.public)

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

    def select(self, rows: dict) -> Aim:
        return Aim(
            "area",
            self.tables,
            admits=lambda step: self.ranks(rows, [step]),
            show=lambda step: step.public,
            anchors=[self.me],
            zones=self.zones(rows),
            rank=lambda step: self.ranks(rows, [step])[0][:3],
            count=self.args.get("nearest"),
        )

    def zones(self, state: dict) -> set[int]:
        if self.me not in state:
            return set()
        x, y = state[self.me].point
        return {
            shard
            for shard, left, top, right, bottom in self.history.world.zones()
            if max(left - x, 0, x - right) ** 2 + max(top - y, 0, y - bottom) ** 2 <= self.radius_squared
        }

    def shards(self, state, frontier):
        return self.holders(self.me, state, frontier) | self.zones(state)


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

    def selects(self) -> list[Select]:
        rows = self.rows()
        aim = Aim("keys", {table for table, _ in rows}, lambda step: step.row in rows, self.shown, anchors=rows)
        return [lambda _: aim]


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

    def selects(self) -> list[Select]:
        me, owns = ("player", self.caller), lambda step: step.owner == self.caller
        aim = Aim("owner", TABLES[1:], owns, self.shown, anchors=[me], owner=me, owns=owns)
        return [*super().selects(), lambda _: aim]
