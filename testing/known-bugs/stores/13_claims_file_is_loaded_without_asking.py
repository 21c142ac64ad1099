#!/usr/bin/env python3
"""`zonedb load claims.ndjson` does not ask for `--accounts`, and so locks this world's users out for another world's issuer.

--control: the load is given `--accounts drop`.
"""

from door import CONTROL, Client
from launcher import Stage, World, judge, jwt, require

GAME = 'import { t, table } from "zonedb";\nexport const player = table({ id: t.key() });'


def sign_in(world, issuer):
    return Client(world.gateway("--jwt-issuer", issuer), jwt(7, world.secrets["jwt-secret"], iss=issuer))


def check():
    with Stage() as stage:
        old, new = World(stage, "old").found(GAME), World(stage, "new").found(GAME)
        require(sign_in(old, "staging").is_welcome, "nobody signs in")
        old.must("export", "rows")
        _, said = new.tool("load", "rows/claims.ndjson", *(("--accounts", "drop") if CONTROL else ()))
        user = sign_in(new, "live")
        return user.is_welcome, f"the load says `{said.strip()}`, and this world's user gets {user.goodbye}"


judge(check)
