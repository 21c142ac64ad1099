// Real npm packages compute in a game what they compute in Node, both when imported and when required.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, symlinkSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { dirname, join, resolve } from "node:path";
import { test, type TestContext } from "node:test";
import { Dev, ZONEDB } from "./dev.js";

/** Its source becomes part of a game, so it may use only its arguments. */
// eslint-disable-next-line @typescript-eslint/no-explicit-any -- Some of the packages have no types.
type Use = (library: any, seed: number) => unknown;

/** One comes twice, since a run must not depend on those before it. */
const SEEDS = [1, 7, 40, 1];

/** Each of these packages has one build as ES modules and another as CommonJS. */
const USES: Record<string, Use> = {
  "simplex-noise": ({ createNoise2D, createNoise3D, createNoise4D }, seed) => {
    const random = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
    const noises = [createNoise2D(random), createNoise3D(random), createNoise4D(random)];
    return noises.map((noise) => Array.from({ length: 50 }, (_, n) => noise(n / 7, -n / 3, n, 0.5)));
  },
  // It has hundreds of files.
  ramda: (R, seed) => {
    const rows = R.times(
      (n: number) => ({ id: n, guild: `g${(n * seed) % 3}`, gold: (n * 37 + seed) % 11 }),
      20,
    );
    const richest = R.pipe(R.sortWith([R.descend(R.prop("gold"))]), R.take(3), R.pluck("id"));
    return [
      R.map(richest, R.groupBy(R.prop("guild"), rows)),
      R.uniq(R.project(["gold"], rows)),
      R.into([], R.compose(R.map(R.prop("gold")), R.dropRepeats, R.aperture(2)), rows),
      R.toString(R.over(R.lensPath([0, "gold"]), R.negate, R.clone(rows))),
    ];
  },
  "big.js": ({ Big }, seed) => [
    new Big(seed).div(7).pow(5).toFixed(30),
    new Big(seed).plus(0.125).round(2, Big.roundHalfEven).toString(),
    new Big("9007199254740993").times(seed).minus("1000.07").toExponential(8),
  ],
  "simple-statistics": (statistics, seed) => {
    const values = Array.from({ length: 60 }, (_, n) => ((n * n * seed) % 97) / 7);
    return [
      statistics.ckmeans(values, 4),
      statistics.quantile(values, [0.1, 0.5, 0.99]),
      statistics.linearRegression(values.map((y, x) => [x, y])),
      statistics.sampleStandardDeviation(values),
    ];
  },
  // A path that the package exports, with arithmetic on 32 bits.
  "pure-rand/generator/mersenne": ({ mersenne }, seed) => {
    const generator = mersenne(seed);
    return Array.from({ length: 700 }, () => generator.next());
  },
};

/** Uses that would keep state between calls, each with words of its refusal. */
const REFUSED: [string, Use, RegExp][] = [
  [
    "gl-matrix",
    ({ vec3 }, seed) => vec3.length([seed, 2, 3]),
    /gl-matrix.* would keep its value between calls/,
  ],
  ["fastest-levenshtein", ({ distance }) => distance("wolf", "golf"), /mod.js:\d+: `peq` .* typed arrays/],
  // This method changes a setting of the package, and changes it back.
  ["big.js", ({ Big }, seed) => new Big(seed).mod(0.3), /big.m?js:\d+: 'RM' is read-only/],
];

const IMPORTS = {
  "an ES module": (name: string) => `import * as library from "${name}";`,
  CommonJS: () => `import bridge from "bridge"; const { library } = bridge;`,
};

/** Runs `zonedb test` on a game that uses the package, with Node's results as those that it expects. */
function runAsGame(t: TestContext, name: string, use: Use, imports: string) {
  const library = createRequire(import.meta.url)(name);
  const cases = SEEDS.map((seed) => [seed, JSON.stringify(use(library, seed))]);
  const files = {
    "node_modules/bridge/package.json": `{ "main": "index.js" }`,
    "node_modules/bridge/index.js": `exports.library = require("${name}");`,
    "index.ts": `import { call, t, table } from "zonedb";
      ${imports}
      export const player = table({ id: t.key() });
      export const use = call(player, { seed: t.u32() }, (ctx, { seed }) => JSON.stringify((${use})(library, seed)));`,
    "index.test.ts": `import { assert, test } from "zonedb/test";
      test("as in Node", { zones: [1, 1] }, async (world) => {
        const player = await world.connect(1);
        for (const [seed, result] of ${JSON.stringify(cases)}) assert.equal((await player.call("use", { seed })).value, result);
      });`,
  };
  const { folder } = new Dev(t);
  symlinkSync(resolve("node_modules"), join(folder, "node_modules"));
  for (const [file, text] of Object.entries(files)) {
    const path = join(folder, "game", file);
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, text);
  }
  const { status, stdout, stderr } = spawnSync(ZONEDB, ["test"], { cwd: join(folder, "game") });
  return { status, output: `${stdout}${stderr}` };
}

for (const [form, imports] of Object.entries(IMPORTS)) {
  for (const [name, use] of Object.entries(USES))
    test(`${name} as ${form} agrees with Node`, (t) => {
      const { status, output } = runAsGame(t, name, use, imports(name));
      assert(status === 0 && output.includes("1 passed"), output);
    });
  for (const [name, use, cause] of REFUSED)
    test(`${name} as ${form} is refused with its cause where it keeps state`, (t) => {
      const { status, output } = runAsGame(t, name, use, imports(name));
      assert(status !== 0 && cause.test(output), output);
    });
}
