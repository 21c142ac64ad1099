// Keeps a guest's credential from every world but the one that has issued it. See "Credentials" in docs/protocol.md.

import { type ClientMessage, type Hello, Refusal } from "./messages.js";
import { sha256 } from "./sha256.js";

/** A guest's connection whose server has not proved itself. */
export class Vetting {
  /** The real hello, and all that waits behind it. */
  readonly held: ClientMessage[] = [];
  /** Whether the challenge has had no answer yet. */
  isPending = true;

  private constructor(
    private readonly hello: Hello,
    private readonly url: string,
  ) {}

  /** Only a guest's hello needs one. */
  static of(hello: Hello, url: string): Vetting | undefined {
    return hello.credential.startsWith("guest.") ? new Vetting(hello, url) : undefined;
  }

  get challenge(): ClientMessage {
    return this.unsigned(`?${this.url}`);
  }

  /** Takes the answer to the challenge, and returns whether the server has passed. */
  onProofs(proofs: string): boolean {
    this.isPending = false;
    return proofs.split(" ").includes(sha256(`${this.hello.session} ${this.url} ${this.hello.credential}`));
  }

  /** A hello without the credential's secret, which tells nothing of the client's past. */
  unsigned(suffix = ""): ClientMessage {
    const { credential, session, redirected } = this.hello;
    return {
      type: "hello",
      credential: credential.slice(0, credential.lastIndexOf(".") + 1) + suffix,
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
