"""Holds what the operator saw against docs/operations.md, and a gateway's memory against docs/protocol.md."""

from collections import Counter

from .record import Broken

MIB = 2**20
SLOW_SOCKETS_BYTES = 512 * MIB


def check(history, notes):
    seen = Counter()
    for fact in notes["facts"]:
        match fact["what"]:
            case "status":
                check_machines(fact)
            case "added" if not fact["has_a_share"]:
                raise Broken("reshapes", f"{fact['server']} joined, and was given nothing")
            case "drained" if not fact["returned"] or fact["replicas"]:
                raise Broken("reshapes", f"a drain did not leave its node empty: {fact}")
            case "published" if not fact["returned"]:
                raise Broken("reshapes", "the game could not be published again")
            case "crowd":
                seen += check_memory(history, fact)
    return seen


def check_machines(status):
    """A move within a machine may show a fourth replica, but never fewer machines than a shard should have."""
    machines = {node["id"]: node["machine"] for node in status["nodes"]}
    for zone in status["zones"]:
        replicas = [id for id in (zone["writer"], *zone["followers"]) if id in machines]
        if not zone["trouble"] and len({machines[id] for id in replicas}) < status["replicas"]:
            raise Broken("needs a majority", f"{zone} is said to be well, but is on too few of {machines}")


def check_memory(history, crowd):
    cries = [cause for (caller, *_), (*_, cause) in history.calls.items() if caller == crowd["crier"]]
    owed = crowd["copies"] * sum(len(cause["args"].get("payload", "")) for cause in cries if "committed" in cause)
    grown = max(crowd["memory"]) - crowd["memory"][0]
    if grown > SLOW_SOCKETS_BYTES:
        raise Broken("bounded memory", f"a gateway grew by {grown // MIB} MiB for clients that did not read")
    return Counter(
        {
            "MiB owed to a crowd that did not read": owed // MIB,
            "MiB that its gateway grew by": grown // MIB,
            "crowds owed twice the bound on memory": int(owed > 2 * SLOW_SOCKETS_BYTES),
        }
    )
