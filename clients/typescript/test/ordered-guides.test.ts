// Runs the game and the client code of the guides to guilds and leaderboards.

import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { Dev, typeCheck, until } from "./dev.js";

/** Starts the guide's game, and returns its client code as a module. */
async function follow(t: TestContext, name: string): Promise<[Dev, any]> {
  const guide = readFileSync(`../../docs/guides/${name}.md`, "utf8");
  const code = (language: string) => guide.split("```" + language + "\n")[1].split("```")[0];
  const dev = new Dev(t);
  dev.run("init");
  rmSync(join(dev.folder, "page"), { recursive: true });
  writeFileSync(join(dev.folder, "index.ts"), code("ts"));
  typeCheck(dev.folder);
  return [await dev.start(), await import(`data:text/javascript,${encodeURIComponent(code("js"))}`)];
}

const becomes = (look: () => unknown, expected: unknown) =>
  until(`it is ${JSON.stringify(expected)}`, () => isDeepStrictEqual(look(), expected));

test("a guild's chat and roster follow membership", async (t) => {
  const [dev, { showGuild }] = await follow(t, "guild");
  const [zoe, abe] = [await dev.player(), await dev.player()];
  await zoe.call("join", { name: "Zoe", at: { x: 1, y: 1 } });
  await abe.call("join", { name: "Abe", at: { x: abe.grid.zoneSize + 1, y: 1 } });
  let [seenByZoe, seenByAbe]: any[] = [];
  showGuild(zoe, (view: unknown) => (seenByZoe = view));
  showGuild(abe, (view: unknown) => (seenByAbe = view));

  const guild = (await zoe.call("found")).value;
  const lines = Array.from({ length: 52 }, (_, number) => `line ${number}`);
  await Promise.all(lines.map((text) => zoe.call("say", { guild, text })));
  await becomes(() => seenByZoe, { lines: lines.slice(2), members: ["Zoe"] });
  await becomes(() => seenByAbe, { lines: [], members: [] });
  await assert.rejects(abe.call("say", { guild, text: "hello?" }), /only members/);

  await zoe.call("setMember", { guild, who: abe.me, member: true });
  await abe.call("say", { guild, text: "hello" });
  const both = { lines: [...lines.slice(3), "hello"], members: ["Abe", "Zoe"] };
  await becomes(() => [seenByZoe, seenByAbe], [both, both]);

  await zoe.call("setMember", { guild, who: abe.me, member: false });
  await becomes(() => [seenByZoe.members, seenByAbe], [["Zoe"], { lines: [], members: [] }]);
});

test("a guild and a player agree on whether the player is a member", async (t) => {
  const [dev, { showGuild }] = await follow(t, "guild");
  const [zoe, abe, cy] = [await dev.player(), await dev.player(), await dev.player()];
  const rosters: string[][] = [];
  for (const [index, db] of [zoe, abe, cy].entries())
    showGuild(db, (view: any) => (rosters[index] = view.members));
  await zoe.call("join", { name: "Zoe", at: { x: 1, y: 1 } });
  await abe.call("join", { name: "Abe", at: { x: abe.grid.zoneSize + 1, y: 1 } });
  const [first, second] = [(await zoe.call("found")).value, (await abe.call("found")).value];
  const isStruckOff = (guild: unknown) =>
    until("the guild has taken Cy off its list", () =>
      cy.call("say", { guild, text: "hello?" }).then(
        () => false,
        (error) => /only members/.test(error.message),
      ),
    );

  await abe.call("setMember", { guild: second, who: cy.me, member: true });
  await isStruckOff(second);
  await cy.call("join", { name: "Cy", at: { x: 1, y: cy.grid.zoneSize + 1 } });
  await zoe.call("setMember", { guild: first, who: cy.me, member: true });
  await becomes(() => rosters, [["Cy", "Zoe"], ["Abe"], ["Cy", "Zoe"]]);

  await abe.call("setMember", { guild: second, who: cy.me, member: true });
  await isStruckOff(second);
  await assert.rejects(cy.call("found"), /leave your guild first/);
  await cy.call("setMember", { guild: first, who: cy.me, member: false });
  await becomes(() => rosters, [["Zoe"], ["Abe"], []]);
  await assert.rejects(cy.call("setMember", { guild: second, who: cy.me, member: true }), /only the leader/);
  await abe.call("setMember", { guild: second, who: cy.me, member: true });
  await becomes(() => rosters, [["Zoe"], ["Abe", "Cy"], ["Abe", "Cy"]]);
});

test("a leaderboard and a market stay at their first rows", async (t) => {
  const [dev, { showLeaders }] = await follow(t, "leaderboard");
  const watcher = await dev.player();
  let board: string[] = [];
  showLeaders(watcher, (rows: string[]) => (board = rows));
  const players = await Promise.all(Array.from({ length: 12 }, () => dev.player()));
  for (const [number, player] of players.entries()) {
    await player.call("join", { name: `p${number}`, at: { x: 20 * number, y: 20 * number } });
    await player.call("collect", { coins: number + 1 });
  }
  const best = [11, 10, 9, 8, 7, 6, 5, 4, 3, 2].map((number) => `p${number}: ${number + 1}`);
  await becomes(() => board, best);
  await players[0].call("collect", { coins: 99 });
  await becomes(() => board, ["p0: 100", ...best.slice(0, 9)]);

  const offer = async (kind: string, price: number) =>
    (await watcher.call("offer", { market: 1, kind, price })).value;
  const swords = watcher.subscribe("cheapest", { market: 1, kind: "sword", from: 5, count: 2 });
  const prices = () => swords.sorted("listing").map((row: any) => row.price);
  const [, , six] = await Promise.all([9, 4, 6, 8].map((price) => offer("sword", price)));
  await offer("shield", 7);
  await becomes(prices, [6, 8]);
  await watcher.call("withdraw", { market: 1, listing: six });
  await becomes(prices, [8, 9]);
});
