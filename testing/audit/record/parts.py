"""The parts of the check, which can run side by side. Each client's stream is one more."""

import backups
import calls
import demotions
import growth
import guests
import hosts
import loads
import logs
import migrations
import rooms
from streams import Stream

MODULES = calls, logs, backups, demotions, growth, guests, hosts, loads, migrations, rooms
PARTS = {part.__name__: part for part in MODULES}


def check_one(history, findings, part):
    PARTS[part].check(history, findings) if part in PARTS else Stream(history, findings, part).check()
