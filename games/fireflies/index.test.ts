// `zonedb test` runs these. Each has a world of its own, whose clock moves only while the test waits.

import { assert, test } from "zonedb/test";

test("a firefly sees another's spark until it fades", async (world) => {
  const [ada, bob] = [await world.connect("ada"), await world.connect("bob")];
  const view = bob.subscribe("nearby");
  await ada.call("fly", { to: { x: 130, y: 60 } });
  await ada.call("flash");
  await world.until(() => view.rows("spark").size === 1);

  await world.advance(5100);
  assert.equal(view.rows("spark").size, 0);
});

test("a firefly vanishes soon after its player leaves", async (world) => {
  const ada = await world.connect("ada");
  await world.until(() => world.row("firefly", ada.me));

  ada.close();
  await world.advance(15_000);
  assert.equal(world.rows("firefly"), []);
});
