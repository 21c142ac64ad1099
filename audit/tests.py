"""Tests of the audit's own code, on records that are made by hand. `./test` runs them after the short audit."""

import os
import unittest
from unittest import mock

from check import planted_edges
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


class Ports(unittest.TestCase):
    def test_ports_come_from_the_given_range(self):
        """checks-1942."""
        with mock.patch.dict(os.environ, AUDIT_PORTS="12000-12009"), mock.patch.object(cluster, "socket"):
            self.assertEqual(sorted(cluster.free_ports(10)), list(range(12000, 12010)))
            self.assertRaises(cluster.CannotRun, cluster.free_ports, 11)


if __name__ == "__main__":
    unittest.main()
