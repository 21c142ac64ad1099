// Appended to the extended game. Gems pass between the ground, players and banks, whose keys are the same small numbers.

export const bank = table({ id: t.key(), at: t.position() });
export const gem = table({ id: t.key(), at: t.positionOrOwner(player, bank), passes: t.u32().default(0) });

const holder = { owner: t.key(), isBank: t.bool() };
const held = ({ owner, isBank }: { owner: number; isBank: boolean }) => ({
  owner,
  table: isBank ? bank : player,
});

export const cutGem = call(player, holder, (ctx, to) => void ctx.insert(gem, { at: held(to) }));

function passOne(ctx: Context, isBank: boolean, to: { owner: number; isBank: boolean }) {
  const [first] = ctx.ownedBy(gem, held({ owner: ctx.key, isBank }), { limit: 1 });
  if (first)
    ctx.update(gem, first.id, {
      at: ctx.random() < 0.1 ? ctx.zone.centre : held(to),
      passes: first.passes + 1,
    });
}

export const passGem = call(player, holder, (ctx, to) => passOne(ctx, false, to));
export const payOut = call(bank, { bank: t.key(), ...holder }, (ctx, to) =>
  passOne(ctx, true, to),
).addressedTo("bank");

export const moveBank = call(bank, { bank: t.key(), to: t.point().optional() }, (ctx, { to: at }) => {
  if (!ctx.get(bank, ctx.key)) ctx.insert(bank, { id: ctx.key, at: at ?? ctx.zone.centre });
  else if (at) ctx.update(bank, ctx.key, { at });
  else ctx.delete(bank, ctx.key);
}).addressedTo("bank");

export const pouch = query({ owner: t.key() }, (q, { owner }) => q.from(gem).ownedBy(player, owner));
export const deposits = query({ owner: t.key() }, (q, { owner }) => q.from(gem).ownedBy(bank, owner));
