// The game whose schema the fuzz targets parse against.

import { call, query, room, shared, t, table } from "zonedb";

export const Grade = t.enum("poor", "fine");
export const Gear = t.struct({ item: t.key(), grades: t.list(Grade).optional() });
export const Order = t.enum({ rest: {}, go: { to: t.point() } });

const fields = {
  flag: t.bool().default(false),
  count: t.i32().default(-7),
  ratio: t.float().optional(),
  text: t.string().optional(),
  blob: t.bytes().optional(),
  to: t.point().optional(),
  friends: t.list(t.key()).optional(),
  grade: Grade.default("poor"),
  gear: Gear.optional(),
  orders: t.list(Order).optional(),
};

export const hero = table({ id: t.key(), at: t.position().precision(0.01), ...fields });
export const gem = table({ id: t.key(), at: t.owner(hero), ...fields });
export const kind = shared({ id: t.key(), ...fields });
export const cave = room({ id: t.key() }).size(20, 10);
export const bat = table({ id: t.key(), at: t.position().orIn(cave) });

export const everything = call(hero, fields, () => {});
export const near = query({ radius: t.float() }, (q) => q.from(hero).keys(q.caller));
export const bound = query({}, (q) => [
  q.from(hero).keys(q.row(hero, q.caller).friends),
  q.from(gem).ownedBy(hero, q.caller).orderBy("count").limit(3),
]);
