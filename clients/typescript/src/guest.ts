// A guest as a client keeps it: `guest.KEY.SIGNATURE@HOME,HOME`. See "Credentials" in docs/protocol.md.

import { sha256 } from "./sha256.js";
import type { Key } from "./values.js";

/** A guest forgets its oldest homes beyond this many. */
const HOMES_MAX = 128;
/** Stands for the homes that a guest had before its client kept any. Each world that has its secret takes this for its own. */
export const EARLIER_HOMES = "earlier";

export class Guest {
  constructor(
    /** What its world has issued. */
    readonly credential: string,
    /** The addresses at which it has been used. A guest that release 0.5 or an earlier one kept has none. */
    readonly homes: string[] = [],
  ) {}

  /** Returns nothing for any other kind of credential. */
  static parse(text: string): Guest | undefined {
    const [credential, homes = ""] = text.split("@");
    return text.startsWith("guest.") ? new Guest(credential, homes.split(",").filter(Boolean)) : undefined;
  }

  /** The credential without its secret. */
  get unsigned(): string {
    return this.credential.slice(0, this.credential.lastIndexOf(".") + 1);
  }

  /** Whether the credential has the form that a world issues. */
  get isWellFormed(): boolean {
    return /^guest\.\d{1,16}\.[\w-]{1,256}$/.test(this.credential);
  }

  isOf(caller: Key): boolean {
    return this.isWellFormed && this.unsigned === `guest.${caller}.`;
  }

  /** Whether it has homes, and none is among these URLs. */
  isAway(urls: string[]): boolean {
    return this.homes.length > 0 && !urls.some((url) => this.homes.includes(address(url)));
  }

  withHomes(homes: string[]): Guest {
    const all = [...new Set([...this.homes, ...homes])];
    const isKept = (home: string, place: number) => home === EARLIER_HOMES || place >= all.length - HOMES_MAX;
    return new Guest(this.credential, all.filter(isKept));
  }

  toString(): string {
    return this.homes.length ? `${this.credential}@${this.homes}` : this.credential;
  }
}

/** Stands for a URL. Only a query, a last slash, a default port and the case of the scheme and the host make no difference. */
export function address(url: string): string {
  const parts = url.split("?")[0].replace(/\/$/, "").split("/");
  const origin = parts.slice(0, 3).join("/");
  const lower = origin.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
  const withoutPort = lower.replace(lower.startsWith("wss:") ? /:443$/ : /:80$/, "");
  return sha256([withoutPort, ...parts.slice(3)].join("/")).slice(0, 32);
}
