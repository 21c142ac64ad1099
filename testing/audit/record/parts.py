"""The parts of the check, which can run side by side. Each client's stream is one more."""

import backups
import calls
import growth
import guests
import loads
import logs
from streams import Stream

PARTS = {"calls": calls, "logs": logs, "backups": backups, "growth": growth, "guests": guests, "loads": loads}


def check_one(history, findings, part):
    PARTS[part].check(history, findings) if part in PARTS else Stream(history, findings, part).check()
