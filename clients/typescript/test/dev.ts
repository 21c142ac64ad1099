// Runs the `zonedb` binary, as a developer would, in a folder of its own.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Browser, chromium, type Page } from "playwright-core";
import WebSocket from "ws";
import { type Client, connect, type Options } from "../src/index.js";

export const ZONEDB = resolve(process.env.ZONEDB_BINARY ?? "../../target/debug/zonedb");
/** Generous, for a busy machine with two cores. Nothing is judged by its speed. */
const PATIENCE_MS = 120_000;

export async function until<T>(what: string, check: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const started = Date.now(); Date.now() - started < PATIENCE_MS; await sleep(25)) {
    const found = await check();
    if (found) return found;
  }
  throw new Error(`gave up waiting until ${what}`);
}

export function jwt(secret: string, sub: string, claims?: object): string {
  const parts = [{ alg: "HS256" }, { ...claims, sub, exp: Math.floor(Date.now() / 1000) + 3600 }];
  const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}

export function typeCheck(folder: string): void {
  execFileSync(resolve("node_modules/.bin/tsc"), ["-p", folder], { stdio: "inherit" });
}

export class Dev {
  readonly folder = mkdtempSync(join(tmpdir(), "zonedb-"));
  output = "";
  /** From what `zonedb dev` printed. */
  links = { open: "", console: "", gateways: [] as string[] };
  /** Whatever a page threw. */
  readonly pageErrors: Error[] = [];
  private readonly clients: Client[] = [];
  private process?: ChildProcess;
  private browser?: Browser;

  constructor(test: TestContext) {
    test.after(() => this.stop());
  }

  run(...args: string[]): string {
    return execFileSync(ZONEDB, args, { cwd: this.folder, encoding: "utf8", stdio: "pipe" });
  }

  async start(...flags: string[]): Promise<this> {
    const port = await freePort();
    const dev = (this.process = spawn(ZONEDB, ["dev", "--port", String(port), ...flags], {
      cwd: this.folder,
    }));
    for (const stream of [dev.stdout, dev.stderr]) stream.on("data", (text) => (this.output += text));
    await this.prints("Ctrl-C");
    const [open, console] = this.output.match(/http:\S+/g)!;
    this.links = { open, console, gateways: this.output.match(/ws:\S+/g)! };
    return this;
  }

  async prints(text: string): Promise<void> {
    await until(`dev prints "${text}"`, () => {
      if (this.process!.exitCode !== null) throw new Error(`dev has ended:\n${this.output}`);
      return this.output.includes(text);
    });
  }

  async player(options?: Options): Promise<Client> {
    const client = await connect({ gateways: this.links.gateways, WebSocket, ...options });
    this.clients.push(client);
    return client;
  }

  async tab(url: string): Promise<Page> {
    // Chromium refuses to sandbox itself as root.
    this.browser ??= await chromium.launch({
      executablePath: process.env.CHROMIUM,
      chromiumSandbox: process.getuid?.() !== 0,
    });
    const context =
      this.browser.contexts()[0] ??
      (await this.browser.newContext({ viewport: { width: 1360, height: 860 } }));
    const page = await context.newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.pageErrors.push(error));
    await page.goto(url);
    return page;
  }

  /** The id of a server's process, such as `node-1`'s, while it runs. */
  pidOf(server: string): number | undefined {
    try {
      return Number(readFileSync(join(this.folder, "zonedb-data", `${server}.pid`), "utf8")) || undefined;
    } catch {
      return undefined;
    }
  }

  async killGateway(url: string): Promise<void> {
    const name = `gateway-${1 + this.links.gateways.findIndex((known) => new URL(known).port === new URL(url).port)}`;
    process.kill(await until(`${name} runs`, () => this.pidOf(name)), "SIGKILL");
  }

  private async stop(): Promise<void> {
    for (const client of this.clients) client.close();
    await this.browser?.close();
    if (this.process?.kill("SIGINT")) await once(this.process, "exit");
    rmSync(this.folder, { recursive: true });
  }
}

/**
 * Returns the first of ten ports for `zonedb dev`. They are above those of the Rust tests, and below those that the system
 * hands out. Each test file holds the UDP port of the same number, so that no other takes them while a server is dead.
 */
async function freePort(): Promise<number> {
  const port = 22_000 + 10 * Math.floor(Math.random() * 1000);
  const held = createSocket("udp4").bind(port, "127.0.0.1").unref();
  const server = createServer().listen(port, "127.0.0.1");
  const results = await Promise.allSettled([once(held, "listening"), once(server, "listening")]);
  await new Promise((closed) => server.close(closed));
  return results.every(({ status }) => status === "fulfilled") ? port : freePort();
}

export async function screenshot(page: Page, name: string): Promise<void> {
  await page.screenshot({ path: `dist/screenshots/${name}.png` });
}
