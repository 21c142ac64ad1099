import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { sha256 } from "../src/sha256.js";

test("the hash is Node's at every length around a block's end", () => {
  for (let length = 0; length < 300; length++) {
    const text = "a🦀é".repeat(length % 3) + "x".repeat(length);
    assert.equal(sha256(text), createHash("sha256").update(text).digest("hex"));
  }
});
