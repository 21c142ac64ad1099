// The connection, and the subscriptions that last as long as it does.

import { connect } from "./bindings.js";

export const element = <T extends HTMLElement>(id: string) => document.getElementById(id) as T;

let noticeTimer = 0;
export function notice({ message }: Error, forMs = 4000): void {
  element("notice").textContent = message;
  clearTimeout(noticeTimer);
  if (forMs < Infinity) noticeTimer = window.setTimeout(() => (element("notice").textContent = ""), forMs);
}

// A player is a guest, unless the address ends in #jwt=... The roles only decide which buttons are shown.
const token = new URLSearchParams(location.hash.slice(1)).get("jwt") ?? undefined;
const claims = token ? JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) : {};
export const isGameMaster: boolean = claims.roles?.includes("gm") ?? false;

// Each tab is a player, so that you can play against yourself. Without `storage`, a guest outlasts its tab.
export const db = await connect({ token, storage: sessionStorage }).catch(
  (error) => (notice(error, Infinity), Promise.reject(error)),
);
db.on("stopped", (error) => notice(error, Infinity));

export const view = db.subscribe("view");
export const bag = db.subscribe("bag");
export const catalogue = db.subscribe("catalogue");
export const offers = db.subscribe("offers");
export const hall = db.subscribe("hall");
export const chat = db.subscribe("chat");

/** This is undefined until the player's row has come. */
export const me = () => bag.rows("player").get(db.me);
