// When to send a ping after a call whose answer is late.
//
// TCP sends a lost packet again as soon as a later one is acknowledged, but waits for its timeout if there is none.
// A ping is that later packet. It helps only a link that loses packets, and would add to a slow server's work. So a
// connection pings only after one slow answer between prompt ones, and stops once the server seems to be the cause:
// at two slow answers in a row, or at one that a ping has not helped.

/** TCP's timeout exceeds the round trip by at least this. An answer is slow if it exceeds the quickest by as much. */
const TCP_TIMEOUT = 200;
/** An answer is late once it has taken this much longer than prompt ones do. */
const MARGIN = 20;
/** How many pings one sign of loss allows. */
const PINGS = 16;
/** A server counts as slow until this many answers in a row have not been. */
const RECOVERY = 32;

/** Its times are whole milliseconds, so that clients in all languages compute the same. */
export class LossProbe {
  private quickest = Infinity;
  /** The longest time that a prompt answer has taken lately. */
  private usual = 0;
  private pingsLeft = 0;
  private recoveryLeft = 0;
  /** The last answer was prompt, and needed no ping. */
  private isPrompt = false;
  private hasPinged = false;

  onAnswer(time: number): void {
    const took = Math.floor(time);
    this.quickest = Math.min(this.quickest, took);
    const isSlow = took >= this.quickest + TCP_TIMEOUT;
    const isLoss = this.isPrompt && !this.hasPinged && this.recoveryLeft === 0;
    if (isSlow) [this.pingsLeft, this.recoveryLeft] = isLoss ? [PINGS, 0] : [0, RECOVERY];
    else this.recoveryLeft = Math.max(0, this.recoveryLeft - 1);
    [this.isPrompt, this.hasPinged] = [!this.hasPinged && !isSlow, false];
    if (this.isPrompt) this.usual = Math.max(took, Math.floor((15 * this.usual + took) / 16));
  }

  /** How long after a call to send a ping, or `Infinity` if one would not help. */
  get wait(): number {
    const wait = this.usual + MARGIN;
    const mayPing = this.pingsLeft > 0 && this.isPrompt && !this.hasPinged;
    return mayPing && wait < this.quickest + TCP_TIMEOUT ? wait : Infinity;
  }

  onPing(): void {
    this.hasPinged = true;
    this.pingsLeft--;
  }
}
