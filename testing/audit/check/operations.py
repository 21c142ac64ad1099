"""Holds what the operator saw against docs/operating, and a gateway's limits against docs/limits.md."""

from collections import Counter

from .record import GUESTS, Broken

MIB = 2**20
SLOW_SOCKETS_BYTES = 512 * MIB
DOOR = {
    "another guest's key": ["unauthorized"],
    "a JWT without a signature": ["unauthorized"],
    "no hello": ["protocol"],
    "a number that does not rise": ["taken", "protocol"],
    "an id in use": ["taken", "protocol"],
    "an unknown member": ["protocol"],
    "an unknown query": ["unknown_name"],
    "a hook as a call": ["unknown_name"],
    "a word for a number": ["bad_arguments"],
    "a birth in an hour": ["clock"],
    "1,025 keys": ["limit"],
    "288 zones": ["taken"] * 8 + ["limit"],
    "129 keys of a guest": ["limit"],
    "96 zones of a guest": ["taken", "taken", "limit"],
    "33 subscriptions of a guest": ["taken"] * 32 + ["limit"],
    "too many connections of a guest": ["closed"] + ["taken"] * 4,
}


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
            case "harmful game" if fact["is_taken"] or not fact["is_sound"]:
                raise Broken("editions", f"a game that loses data must compile and be refused: {fact}")
            case "guest" if fact["key"] not in GUESTS:
                raise Broken("identity", f"a guest was given the key {fact['key']}")
            case "door" if wrong := {knock: codes for knock, codes in fact["codes"].items() if codes != DOOR[knock]}:
                raise Broken("limits", f"these got the wrong answers: {wrong}")
            case "flood" if not fact["recovered"]:
                raise Broken("recovers", "a flooded zone committed nothing afterwards")
            case "scrub" if not fact["found"] or fact["found_again"]:
                raise Broken("scrubs", f"damage was not found, or not mended: {fact}")
            case "tls" if fact["is_plain_served"] or not fact["is_resumed"]:
                raise Broken("TLS", f"an edge served a client without TLS, or not with another's session: {fact}")
            case "renewal" if not (fact["is_old_kept"] and fact["is_new_served"]):
                raise Broken("TLS", f"an edge served the wrong certificate: {fact}")
            case "stranded" if fact["is_ready"]:
                raise Broken("sent elsewhere", f"an edge with no gateway said that it was ready: {fact}")
            case "forgotten":
                if ran := [answer for answer in fact.get("late", []) if answer["outcome"] in ("committed", "rejected")]:
                    raise Broken("at most once", f"a call ran after a later one of its session: {ran}")
                for before, after in zip(fact["before"], fact["after"]):
                    if after != before and after["outcome"] != "unknown":
                        raise Broken("at most once", f"a forgotten call got {before}, and then {after}")
                    seen["calls sent again to a row that had forgotten them"] += after != before
            case "dead letters":
                seen["dead letters cleared"] += len(fact["letters"]) * fact["cleared"]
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
        raise Broken("bounded memory", f"a server grew by {grown // MIB} MiB for clients that did not read")
    return Counter(
        {
            "MiB owed to a crowd that did not read": owed // MIB,
            "MiB that its server grew by": grown // MIB,
            "crowds owed twice the bound on memory": int(owed > 2 * SLOW_SOCKETS_BYTES),
        }
    )
