// Decompression takes many turns of the event loop, which in a busy program may be seconds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateRawSync } from "node:zlib";
import { Writer } from "../src/bytes.js";
import { Inflater } from "../src/inflater.js";

test("a message that waits for a decompression is a sign of life at once, and keeps its place", async () => {
  const [heartbeat, snapshot, later] = [[2], [0, 1, 2, 3], [6, 0]];
  const delivered: number[][] = [];
  const inflater = new Inflater((message) => delivered.push([...message]));
  const deflated = deflateRawSync(Uint8Array.from(snapshot));
  inflater.onMessage(new Writer().varint(10).bytes(deflated).byte(true).finish());
  inflater.onMessage(Uint8Array.from(later));
  assert.deepEqual(delivered.splice(0), [heartbeat, heartbeat]);
  await inflater.backlog;
  assert.deepEqual(delivered, [snapshot, later]);
});
