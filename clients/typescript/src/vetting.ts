// Keeps a guest's credential from every server but those of the world that has issued it. See "Credentials" in docs/protocol.md.

import { address, EARLIER_HOMES, Guest } from "./guest.js";
import { type ClientMessage, type Hello, Refusal } from "./messages.js";
import { sha256 } from "./sha256.js";
import type { Key } from "./values.js";

/** The guest's own world has answered, but not for this address. */
export class AwayFromHome extends Refusal {}

/** A guest's connection whose server has not proved itself. */
export class Vetting {
  /** The real hello, and all that waits behind it. */
  readonly held: ClientMessage[];
  /** Whether the challenge has had no answer yet. */
  isPending = true;
  private readonly isAway: boolean;

  /** `url` is the one of the application's `urls` by which the client has come. */
  constructor(
    private readonly guest: Guest,
    private readonly hello: Hello,
    private readonly url: string,
    urls: string[],
  ) {
    this.held = [{ type: "hello", ...hello, credential: guest.credential }];
    this.isAway = guest.isAway(urls);
  }

  get challenge(): ClientMessage {
    return this.unsigned(this.question);
  }

  private get question(): string {
    return `${this.isAway ? `@${this.guest.homes}` : ""}?${this.url}`;
  }

  /** Takes the answer to the challenge, and returns whether the server has passed, or why the client must stop. */
  onProofs(proofs: string): boolean | AwayFromHome {
    this.isPending = false;
    const [words, { session }, { credential, unsigned }] = [proofs.split(" "), this.hello, this.guest];
    const proves = (text: string) => words.includes(sha256(`${text} ${credential}`));
    if (!proves(`${session} ${this.url}`)) return false;
    if (!this.isAway || proves(`moved ${session} ${unsigned}${this.question}`)) return true;
    return words.includes("disowned")
      ? new AwayFromHome(
          "unauthorized",
          "this guest was given at an address that is not among the world's --guest-url, so a stranger may have it",
        )
      : new AwayFromHome(
          "forbidden",
          "this guest has played in this world at another address, so this server may only be forwarding to it. " +
            "If the world has moved, list both URLs in its --guest-url, or give the client both",
        );
  }

  /** A hello without the credential's secret, which tells nothing of the client's past. */
  unsigned(suffix = ""): ClientMessage {
    const { session, redirected } = this.hello;
    return {
      type: "hello",
      credential: this.guest.unsigned + suffix,
      session,
      connection: 0,
      redirected,
      floors: new Map(),
      answered: new Map(),
      features: 0,
    };
  }

  /** An earlier release refuses the challenge itself. That must not pass for another world's word, or the guest would be replaced. */
  interpret(error: Refusal): Refusal {
    if (error.code !== "unauthorized" || !this.isPending) return error;
    return new Refusal("protocol", "the server is too old for this client: upgrade it to zonedb 0.5");
  }
}

/**
 * The credential to keep after a welcome for `caller`, which may have `issued` one. A guest is at home in `urls` from now on.
 * Returns nothing for a welcome that would make the player somebody else, or plant a text in its storage.
 */
export function accepted(
  offered: string,
  issued: string | undefined,
  caller: Key,
  urls: string[],
): string | undefined {
  const guest = Guest.parse(offered);
  const credential = issued ?? guest?.credential;
  if (credential === undefined) return offered;
  const kept = new Guest(credential, guest?.homes.length === 0 ? [EARLIER_HOMES] : guest?.homes);
  const isSamePlayer = guest ? guest.isOf(caller) : !offered;
  return isSamePlayer && kept.isOf(caller) ? String(kept.withHomes(urls.map(address))) : undefined;
}
