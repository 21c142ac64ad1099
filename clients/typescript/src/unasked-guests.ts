// Keeps the guests that nobody has asked for, so that their characters can be played again.
//
// In Node and on loopback, a client without a storage is a new guest each time, as tests expect. So nothing reads this file but
// its owner. The Rust client adds to it too.

import { cannotKeep } from "./storage.js";

/** As much of Node's `process` as is used here. Pages compile this file too, without Node's types. */
interface NodeProcess {
  env: Record<string, string | undefined>;
  getBuiltinModule(name: "node:os"): { homedir(): string };
  getBuiltinModule(name: "node:fs"): {
    mkdirSync(path: string, options: { recursive: true }): void;
    appendFileSync(path: string, text: string, options: { mode: number }): void;
  };
}

/** A test must also run where no file can be written, so that is only reported. */
export function keepUnasked(url: string, credential: string): void {
  try {
    const { process } = globalThis as unknown as { process: NodeProcess };
    // An import would make bundlers for browsers look for these modules.
    const [fs, os] = [process.getBuiltinModule("node:fs"), process.getBuiltinModule("node:os")];
    const { XDG_DATA_HOME, LOCALAPPDATA } = process.env;
    const folder = `${XDG_DATA_HOME || LOCALAPPDATA || `${os.homedir()}/.local/share`}/zonedb`;
    fs.mkdirSync(folder, { recursive: true });
    const line = `${Math.floor(Date.now() / 1000)} ${url} ${credential}\n`;
    fs.appendFileSync(`${folder}/unasked-guests`, line, { mode: 0o600 });
  } catch (cause) {
    console.warn(`zonedb: ${cannotKeep(cause).message}`);
  }
}
