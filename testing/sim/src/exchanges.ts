
// Appended to the extended game: exchanges that nest, retry and fail, and ordered messages between moving rows.

import { request } from "zonedb";

const loan = { lender: t.key(), amount: t.u32() };

/** The call's result is the amount, however the exchange goes, unless it fails. */
export const borrow = call(player, { broker: t.key(), ...loan }, (ctx, { broker, ...terms }) => {
  ctx.ask(player, broker, arrange, terms);
});

/** A broker asks the lender, and may be anywhere or nowhere. */
export const arrange = request(loan, (ctx, { lender, amount }) => ctx.ask(player, lender, lend, { amount }))
  .replied((ctx, { amount }) => {
    credit(ctx, { amount }); // This fails if the borrower has quit meanwhile.
    return amount;
  })
  .returned((ctx, { amount }) => {
    if (amount % 2 === 0) ctx.ask(player, ctx.key, forgo, { amount });
  });

export const lend = request({ amount: t.u32() }, (ctx, { amount }) => {
  const { gold, at } = ctx.get(player, ctx.key) ?? ctx.reject("there is no such lender");
  if (gold < amount) ctx.reject("the lender is too poor");
  ctx.update(player, ctx.key, { gold: gold - amount, at: { x: at.y, y: at.y } });
});

export const forgo = request({ amount: t.u32() }, (ctx, { amount }) => amount);

export const recite = call(player, { to: t.key(), lines: t.u8(), at: t.point() }, (ctx, { to, lines, at }) => {
  for (let line = 0; line < lines; line++) ctx.send(player, to, verse, { at: line === 1 ? at : null });
  if (lines % 2 === 1) ctx.update(player, ctx.caller, { at });
});

export const verse = handler({ at: t.point().optional() }, (ctx, { at }) => {
  if (at) ctx.update(player, ctx.key, { at });
})
  .ordered()
  .returned(() => {});
