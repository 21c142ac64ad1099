// The tables that several parts of the game use.

import { event, room, shared, t, table } from "zonedb";
import { FULL_HEALTH, LAIR, SCENT, WOLF_HEALTH } from "./shared/rules.js";

/** The catalogue. Every zone can read it, and its rows come from shared-tables.json. */
export const itemKind = shared({
  id: t.key(),
  name: t.string(),
  damage: t.u8(),
  source: t.enum("starter", "wolves"),
});

/** A party's dungeon. Its key is the party's. */
export const lair = room({ id: t.key() }).size(LAIR.width, LAIR.height);

export const player = table({
  id: t.key(),
  at: t.position().orIn(lair),
  goal: t.point().optional(),
  name: t.string().optional(),
  online: t.bool().default(true),
  hp: t.u8().default(FULL_HEALTH),
  // No sum of gold can overflow this, so a refund never fails.
  gold: t.int(0),
  kills: t.u32().default(0),
  struckAt: t.int(0).default(0),
  guild: t.key().optional(),
  bannedFor: t.string().optional(),
}).visibleAcross(SCENT);

export const item = table({
  id: t.key(),
  at: t.owner(player),
  kind: t.key(),
  inEscrow: t.bool().default(false),
});

export const wolf = table({
  id: t.key(),
  at: t.position().orIn(lair),
  den: t.point(),
  hp: t.u8().default(WOLF_HEALTH),
  gold: t.int(0).default(0),
  // It next bites at this time or, if it is dead, comes back.
  readyAt: t.int(0).default(0),
});

/** Those nearby see the number fly up. No table keeps it. */
export const blow = event({ at: t.position().orIn(lair), damage: t.u8(), onPlayer: t.bool() });
