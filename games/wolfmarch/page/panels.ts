// The lists and forms around the map. Each button is one call, and a call that fails says why.

import type { Key } from "zonedb-client";
import {
  bag,
  catalogue,
  chat,
  db,
  element,
  hall,
  isGameMaster,
  me,
  notice,
  offers,
  view,
} from "./session.js";

/** A line of a list, with its buttons by label. */
type Entry = { key: Key; text: string; buttons?: Record<string, false | (() => Promise<unknown>)> };

/** Replaces a list only if it has changed, so that a button stays under the pointer while frames arrive. */
function showList(id: string, entries: Entry[]): void {
  const list = element(id);
  const buttonsOf = (entry: Entry) => Object.entries(entry.buttons ?? {}).filter(([, act]) => act);
  const shown = JSON.stringify(entries.map((entry) => [entry.key, entry.text, buttonsOf(entry)]));
  if (list.dataset.shown === shown) return;
  list.dataset.shown = shown;
  const make = (tag: string, textContent = "") => Object.assign(document.createElement(tag), { textContent });
  list.replaceChildren();
  for (const entry of entries) {
    const line = list.appendChild(make("li"));
    line.append(make("span", entry.text));
    // The second half of a double click would hit the button of the line that has moved up.
    for (const [label, act] of buttonsOf(entry))
      line.appendChild(make("button", label)).onclick = ({ detail }) =>
        detail < 2 && act && act().catch(notice);
  }
}

function onSubmit(id: string, act: (text: string) => Promise<unknown>): void {
  const form = element<HTMLFormElement>(id);
  form.onsubmit = (event) => {
    event.preventDefault();
    const input = form.querySelector("input")!;
    const text = input.value;
    if (!text) return;
    // The text is taken at once, so a double click finds none. It comes back on a failure, unless there is a new draft.
    input.value = "";
    act(text).catch((error) => {
      input.value ||= text;
      notice(error);
    });
  };
}

onSubmit("rename", (name) => db.call("rename", { name }));
onSubmit("found", (name) => db.call("found", { name }));
onSubmit("say", (text) => db.call("say", { text }));

function price(): number {
  const input = element<HTMLInputElement>("price");
  if (!input.checkValidity()) throw new Error("a price is a whole number of gold, from 0 to four billion");
  return input.valueAsNumber;
}

const kindName = (kind: Key) => catalogue.rows("itemKind").get(kind)?.name ?? "something";
const myGuild = () => hall.rows("guild").get(me()?.guild ?? -1);
const leads = () => myGuild()?.members[0] === db.me;
const others = () =>
  [...view.rows("player").values()].filter(({ id }) => id !== db.me).sort((a, b) => a.id - b.id);

/** The player whom the bag's items are offered to. */
let partner: Key | undefined;

function showBag(): void {
  const to = others().find(({ id }) => id === partner);
  const entries = [...bag.rows("item").values()].map(({ id, kind, inEscrow }): Entry => {
    const damage = catalogue.rows("itemKind").get(kind)?.damage;
    const terms = () => ({ gives: { gold: 0, items: [{ id, kind }] }, wants: { gold: price(), items: [] } });
    const buttons = {
      Sell: async () => db.call("sell", { item: id, price: price() }),
      [`Offer to ${to?.name ?? "stranger"}`]:
        !!to && (async () => db.call("propose", { to: to.id, ...terms() })),
    };
    const text = kindName(kind) + (damage ? ` (${damage} damage)` : "") + (inEscrow ? ", being traded" : "");
    return { key: id, text, buttons: inEscrow ? {} : buttons };
  });
  showList("bag", entries);
}

function showOffers(): void {
  const describe = ({ gold, items }: { gold: number; items: { kind: Key }[] }) =>
    [...items.map(({ kind }) => kindName(kind)), ...(gold ? [`${gold} gold`] : [])].join(" and ") ||
    "nothing";
  const entries = [...offers.rows("offer").values()].map(({ id, name, gives, wants }) => ({
    key: id,
    text: `${name} offers ${describe(gives)} for ${describe(wants)}`,
    buttons: {
      Accept: () => db.call("accept", { offer: id }),
      Decline: () => db.call("decline", { offer: id }),
    },
  }));
  showList("offers", entries);
}

function showNeighbours(): void {
  const guild = myGuild();
  const entries = others().map(({ id: who, name }) => ({
    key: who,
    text: name ?? "a stranger",
    buttons: {
      Trade: who !== partner && (async () => (partner = who)),
      Invite:
        leads() && !guild!.members.includes(who) && (() => db.call("invite", { guild: me()!.guild!, who })),
      Ban: isGameMaster && (() => db.call("ban", { who, reason: "a game master has sent you away" })),
    },
  }));
  showList("neighbours", entries);
}

const kinds = element<HTMLSelectElement>("kind");
const watchStall = (kind: Key) => [db.subscribe("cheapest", { kind }), db.subscribe("myListings", { kind })];
let stall: ReturnType<typeof watchStall> | undefined;
kinds.onchange = () => {
  stall?.forEach((part) => part.unsubscribe());
  stall = watchStall(Number(kinds.value));
};

function showMarket(): void {
  for (const { id, name } of [...catalogue.rows("itemKind").values()].sort((a, b) => a.id - b.id))
    if (![...kinds.options].some(({ value }) => Number(value) === id))
      kinds.add(new Option(name, String(id)));
  if (!stall && kinds.value) stall = watchStall(Number(kinds.value));
  const listings = new Map(stall?.flatMap((part) => part.sorted("listing")).map((row) => [row.id, row]));
  const entries = [...listings.values()].map(({ id: listing, price, seller, name }) => ({
    key: listing,
    text: `${price} gold, from ${name}`,
    buttons: {
      Buy: seller !== db.me && (() => db.call("buy", { listing, price })),
      Withdraw: seller === db.me && (() => db.call("withdraw", { listing })),
    },
  }));
  showList("market", entries);
}

function showGuild(): void {
  const guild = myGuild();
  element("guild").textContent = guild?.name ?? "Guild";
  [element("found").hidden, element("say").hidden] = [!!guild, !guild];
  const members = (guild?.members ?? []).map((who, rank): Entry => {
    const { name, online } = hall.rows("player").get(who) ?? {};
    const buttons = {
      Leave: who === db.me && (() => db.call("leave")),
      Expel: leads() && who !== db.me && (() => db.call("expel", { guild: me()!.guild!, who })),
    };
    return {
      key: who,
      text: `${name ?? "a stranger"}${rank ? "" : ", leader"}${online ? "" : " (away)"}`,
      buttons,
    };
  });
  const invitations = [...hall.rows("invitation").values()].map(({ id, name }) => ({
    key: id,
    text: `${name} invites you`,
    buttons: { Join: () => db.call("enrol", { invitation: id }) },
  }));
  showList("members", [...members, ...invitations]);
  const lines = chat.sorted("line").map(({ id, name, text }) => ({ key: id, text: `${name}: ${text}` }));
  showList("chat", lines.reverse());
}

let wasInside = false;
function showLair(): void {
  const isInside = me()?.at.in !== undefined;
  if (wasInside && !isInside && me()) notice(new Error("You are back in the town."));
  wasInside = isInside;
  const text = isInside ? "In the lair" : `A lair for ${myGuild()?.name ?? "you alone"}`;
  const buttons = {
    Enter: !isInside && (() => db.call("delve")),
    Leave: isInside && (() => db.call("climb")),
  };
  showList("lair", [{ key: 0, text, buttons }]);
}

function showPlayer(): void {
  element("state").textContent = element("state").dataset.state = db.state;
  for (const column of ["hp", "gold", "kills"] as const)
    element(column).textContent = String(me()?.[column] ?? "");
  element("rename").querySelector("input")!.placeholder = me()?.name ?? "Your name";
}

setInterval(
  () =>
    [showPlayer, showLair, showBag, showOffers, showNeighbours, showMarket, showGuild].forEach((show) =>
      show(),
    ),
  100,
);
