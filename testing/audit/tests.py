"""Tests of the audit's own code, on records that are made by hand. `./test` runs them after the short audit."""

import itertools
import os
import unittest
from types import SimpleNamespace
from unittest import mock

from check import planted_edges
from definition import Aim, Frame, Logs, unevenness
from play import cluster

EDGE = "127.0.0.1:9001"


def connection(name, opened, ended, code):
    """A sentinel's connection, with two messages a second, that ends with a goodbye."""
    events = [{"time": opened, "opened": {"session": "sentinel", "url": f"ws://{EDGE}", "expires": opened + 10}}]
    events.append({"time": opened, "got": {"type": "welcome"}})
    events += [{"time": half / 2, "got": {"type": "heartbeat"}} for half in range(2 * opened + 1, 2 * ended)]
    events.append({"time": ended, "got": {"type": "goodbye", "error": {"code": code}}})
    return [event | {"connection": name} for event in events]


class PlantedFaults(unittest.TestCase):
    def test_a_goodbye_is_taken_only_from_the_connection_whose_edge_stopped(self):
        """checks-2410: without its goodbye, the pause after the first connection is a breach of another promise."""
        stop = {"fault": "edge stopped", "cost": "resume", "of": [EDGE], "from": 15, "to": 20}
        notes = {"edges": [f"ws://{EDGE}"], "tiers": {}, "faults": [stop], "facts": [], "timed": True}
        notes |= {"from": 0, "to": 30, "sessions": {"1": {"post": 0}}}
        tape = connection("first", 0, 10, "expired") + connection("second", 12, 16, "unavailable")
        seen = planted_edges.edges.check(notes, {"post": 0}, tape)
        self.assertEqual(seen["clients asked to move by a stopping edge"], 1)
        self.assertTrue(planted_edges.is_caught("an edge stopping without a word", notes, lambda _: tape))


class Definition(unittest.TestCase):
    def test_a_shard_that_joins_is_read_from_the_instant_at_which_it_is_reached(self):
        """A column comes to name an absent row, which is then born into shard 1, and a row that is there already."""
        holder, absent, settled = (("player", key) for key in (1, 2, 3))
        lives, log, stamps = {holder: [], absent: [], settled: []}, {0: [[]], 1: [[]]}, {0: [0], 1: [0]}
        story = [
            (1, settled, "insert", {"hp": 1}, None),
            (0, holder, "insert", {"friends": []}, None),
            (0, holder, "update", {"friends": [absent, settled]}, None),
            (0, absent, "depart", {"hp": 1}, 1),
            (1, absent, "arrive", {"hp": 1}, None),
            (1, absent, "update", {"hp": 2}, None),
            (1, settled, "update", {"hp": 2}, None),
        ]
        for stamp, (shard, row, op, value, to) in enumerate(story, 1):
            step = SimpleNamespace(row=row, op=op, shard=shard, position=len(log[shard]), to=to, value=value)
            step.before = lives[row][-1] if lives[row] else None
            lives[row].append(step), log[shard].append([step]), stamps[shard].append(stamp)

        def select(known):
            named = known[holder].value["friends"] if holder in known else []
            return Aim("keys", ["player"], lambda step: step.row in named, lambda step: step.value, [holder, *named])

        logs = Logs(stamps.get, lambda shard, at: log[shard][at], lives.get, lambda _: 0, None, shared_shard=2)
        owed, _ = Frame(logs, {holder: lives[holder][0]}, {0: 1}, {0: 3, 1: 4}).owed(select)
        verbs = {key: change.verb for key, change in owed.items()}
        self.assertEqual(verbs, {(0, 3, absent): "insert", (1, 3, absent): "update", (1, 4, settled): "update"})

    def test_a_frame_ends_at_one_timestamp_in_every_shard_but_the_shared_one(self):
        logs = Logs({0: [0, 10, 20], 1: [0, 15, 20], 2: [0, 5, 30]}.get, None, None, None, None, shared_shard=2)
        even = [(0, 0), (1, 0), (1, 1), (2, 2)]
        for positions in itertools.product(range(3), repeat=3):
            self.assertEqual(not any(unevenness(logs, dict(enumerate(positions)))), positions[:2] in even, positions)


class Ports(unittest.TestCase):
    def test_ports_come_from_the_given_range(self):
        """checks-1942."""
        with mock.patch.dict(os.environ, AUDIT_PORTS="12000-12009"), mock.patch.object(cluster, "socket"):
            self.assertEqual(sorted(cluster.free_ports(10)), list(range(12000, 12010)))
            self.assertRaises(cluster.CannotRun, cluster.free_ports, 11)


if __name__ == "__main__":
    unittest.main()
