"""The files of a record, and what a check raises when they show a broken promise."""

import json
import tomllib
from functools import cache
from typing import NamedTuple

CLOCK_ERROR_S = 1
CONFIRMED_WITHIN_S = 7  # Clocks agree within 5 s, and one that is ahead is allowed a round trip of 2 s more.
LEASE_S = 10
GUESTS = range(2**51 + 2**50, 2**52)


class Broken(Exception):
    """A promise, by its name in README.md, and the evidence against it."""

    def __init__(self, promise, evidence):
        super().__init__(promise, evidence)
        self.promise, self.evidence = promise, evidence


class World(NamedTuple):
    columns: int
    rows: int
    zone_m: int
    retention_s: int

    @staticmethod
    def of(workload):
        toml = tomllib.loads(workload.read_text())
        return World(*toml["world"]["grid"], toml["world"]["zone_size"], toml["cluster"]["retention"])

    @property
    def width_m(self):
        return self.columns * self.zone_m

    @property
    def height_m(self):
        return self.rows * self.zone_m

    @cache
    def zones(self):
        """Each shard, and the first and last millimetre of its zone in x and y."""
        side = self.zone_m * 1000
        return [
            (y * self.columns + x, x * side, y * side, (x + 1) * side - 1, (y + 1) * side - 1)
            for y in range(self.rows)
            for x in range(self.columns)
        ]

    def are_far(self, shard, other):
        """Whether two or more zones lie between them."""
        return any(abs(a - b) > 2 for a, b in zip(divmod(shard, self.columns), divmod(other, self.columns)))

    def shard_of(self, x_mm, y_mm):
        return y_mm // (self.zone_m * 1000) * self.columns + x_mm // (self.zone_m * 1000)


def lines(path):
    """The JSON lines of a file, less a last one that was cut short."""
    with open(path) as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))


def millimetres(point):
    return round(point["x"] * 1000), round(point["y"] * 1000)


def positions(frontier):
    return {int(shard): position for shard, position in frontier.items()}


def row_of(named):
    return named["table"], named["key"]
