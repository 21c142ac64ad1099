"""The parts of the check, which can run side by side. Each client's stream is one more."""

import backups
import calls
import growth
import guests
import loads
import logs
import migrations
from streams import Stream

PARTS = {part.__name__: part for part in (calls, logs, backups, growth, guests, loads, migrations)}


def check_one(history, findings, part):
    PARTS[part].check(history, findings) if part in PARTS else Stream(history, findings, part).check()
