"""The extra `growth`: each edition adds a table, a column, a variant and a claim. This checks G9, G13 and claims."""

OWN_REASONS = "no row", "joined already"


def check(history, findings):
    if "growth" not in history.record.extras:
        return
    made = {}  # By the id of each message and timer: the note of the run that made it.
    for note in history.notes:
        for letter in note.get("letters", ()):
            made[letter[0]] = note
        if "timer" in note:
            made[note["tag"]] = note
    for note in history.notes:
        place = f"{note['entry']['shard']}:{note['entry']['position']}"
        if note["what"] in ("taken", "back", "rang", "beat") and note["id"] in made:
            if note["edition"] < made[note["id"]]["edition"]:
                findings.fail("G13", f"{note['id']} comes from edition {made[note['id']]['edition']}, and met {note['edition']} at {place}")
        if "claim" in note:
            findings.seen["runs that use what a publish has added"] += note["edition"] > 0
            if note["claim"] != f"claim {note['edition']}":
                findings.fail("A1 (claim)", f"the run at {place} was given {note['claim']!r} for a claim that the JWT has")
    for entry in history.record.log:
        reason = entry["cause"].get("rejected")
        if entry["cause"]["kind"] == "call" and reason not in (None, *OWN_REASONS, entry["cause"]["args"].get("tag")):
            findings.fail("G9", f"an honest {entry['cause']['name']} was rejected at {entry['shard']}:{entry['position']}: {reason}")
