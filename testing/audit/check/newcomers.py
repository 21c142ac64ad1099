"""Holds the logs against the promise that a new connection's calls wait for `onConnect`, and counts what that costs."""

from collections import Counter
from math import inf

from .record import LEASE_S, Broken
from .waits import ACK_S, REFUSAL_S


def check_hook_first(history, calls, opened):
    """A call may find its player offline only if a connection from a whole lease before the parting carried it.

    `calls` are some that found it so, and `opened` says when the first connection that carried each was opened.
    """
    early = [
        f"{place} ran {id} " + (f"after its player was seen off at {parted_s:.3f}" if parted_s else "on no row")
        for id, parted_s, place in calls
        if not parted_s or opened.get(id, inf) > parted_s - LEASE_S + history.clock_error_s(parted_s)
    ]
    if early:
        raise Broken("hook first", f"{len(early)} calls ran before onConnect: {'; '.join(early[:3])}")


def check_tape(history, caller, events):
    connections, opened = {}, {}
    for event in events:
        if "opened" in event:
            connections[event["connection"]] = event["opened"]["session"], event["time"]
        elif event.get("sent", {}).get("type") == "call":
            session, time_s = connections[event["connection"]]
            opened.setdefault((caller, session, event["sent"]["number"]), time_s)
    check_hook_first(history, [call for call in history.post.offline_calls if call[0][0] == caller], opened)


def attempts(notes):
    for visit in notes["visits"]:
        for attempt in visit["attempts"]:
            yield (visit["key"], visit["session"], attempt["number"]), attempt


def check(history, notes):
    """All who are on no tape."""
    untaped = [call for call in history.post.offline_calls if str(call[0][0]) not in notes["sessions"]]
    check_hook_first(history, untaped, {id: attempt["opened"] for id, attempt in attempts(notes)})
    for id, attempt in attempts(notes):
        codes = {"unavailable", "overloaded"}
        check_answer(id, attempt.get("got", {}), codes, *history.calls.get(id, (None, None, {})))
    for visit in notes["visits"]:
        if "ended" not in visit:
            raise Broken("recovers", f"a newcomer never had a call run: {visit}")
        if notes["timed"]:
            check_waits(visit, notes["faults"])


def check_answer(id, answer, fitting_codes, shard, position, cause):
    if answer.get("outcome") == "refused":
        if cause:
            raise Broken("refusals", f"{id} was refused, but it ran at {shard}:{position}")
        if answer["error"]["code"] not in fitting_codes:
            raise Broken("true answers", f"{id} got {answer}")
    elif "position" in answer:
        said = answer["shard"], answer["position"], answer.get("value", answer.get("reason"))
        if said != (shard, position, cause.get(answer["outcome"], ...)):
            raise Broken("durable", f"the answer to {id} was {answer}, but the logs have {cause} at {shard}:{position}")


def faults_of(visit, faults):
    return [fault for fault in faults if visit["began"] < fault["to"] and fault["from"] < visit["ended"]]


def is_calm(visit, faults):
    return all(fault["cost"] == "nothing" for fault in faults_of(visit, faults))


def in_an_outage(attempt, faults):
    outages = (fault for fault in faults if fault["cost"] == "outage")
    return any(f["began"] + REFUSAL_S <= attempt.get("sent", 0) <= f["held"] - REFUSAL_S for f in outages)


def check_waits(visit, faults):
    """Its call needs the hook's commit and a move first, so no bound is set on it while writers change."""
    if is_calm(visit, faults):
        if any(attempt.get("got", {}).get("outcome") in ("refused", "unknown") for attempt in visit["attempts"]):
            raise Broken("no call fails", f"a newcomer's call failed: {visit}, during {faults_of(visit, faults)}")
        if visit["ended"] - visit["began"] > ACK_S:
            raise Broken("carries on", f"a newcomer waited too long: {visit}, during {faults_of(visit, faults)}")
    for attempt in visit["attempts"]:
        bound_s = ACK_S if "position" in attempt.get("got", {}) else REFUSAL_S
        if in_an_outage(attempt, faults) and attempt.get("answered", inf) - attempt["sent"] > bound_s:
            raise Broken("refuses in time", f"the newcomer {visit['key']} was kept waiting: {attempt}")


def count(history, notes):
    """What was seen, and the longest waits."""
    seen, longest, faults = Counter(), Counter(), notes["faults"]
    for id, attempt in attempts(notes):
        outcome = attempt.get("got", {}).get("outcome")
        if outcome and id in history.post.first_calls:
            seen[f"first calls of players who {history.post.first_calls[id]}"] += 1
        seen["newcomers served by a gateway that had been down"] += attempt["was_down"] and outcome == "committed"
        if notes["timed"] and outcome == "refused" and in_an_outage(attempt, faults):
            seen["newcomers refused by a stopped shard"] += 1
            longest["a newcomer's refusal"] = max(
                longest["a newcomer's refusal"], attempt["answered"] - attempt["sent"]
            )
    for visit in notes["visits"]:
        seen["visits of newcomers"] += 1
        if notes["timed"] and "ended" in visit:
            met = faults_of(visit, faults)
            seen["newcomers while the directory was stopped"] += [f["fault"] for f in met] == ["directory stopped"]
            if (costs := {fault["cost"] for fault in met} - {"nothing"}) <= {"failover"}:
                what = f"a newcomer's commit, in faults of the kind '{max(costs, default='nothing')}'"
                longest[what] = max(longest[what], visit["ended"] - visit["began"])
    return seen, longest
