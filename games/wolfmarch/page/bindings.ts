// Written by `zonedb generate`, and by `zonedb dev` on every save. Change the game, not this file.

import * as zonedb from "zonedb-client";

export type ItemKindSource = "starter" | "wolves";

export type OfferGivesItems = { id: zonedb.Key; kind: zonedb.Key };

export type Goods = { gold: number; items: OfferGivesItems[] };

export type GuildExpelled = { who: zonedb.Key; until: number };

export interface Tables {
  itemKind: { id: zonedb.Key; name: string; damage: number; source: ItemKindSource };
  lair: { id: zonedb.Key };
  player: { id: zonedb.Key; at: zonedb.Outside<zonedb.Point> | zonedb.InRoom<"lair">; goal: zonedb.Point | null; name: string | null; online: boolean; hp: number; gold: number; kills: number; struckAt: number; guild: zonedb.Key | null; bannedFor: string | null };
  item: { id: zonedb.Key; at: zonedb.Owned; kind: zonedb.Key; inEscrow: boolean };
  wolf: { id: zonedb.Key; at: zonedb.Outside<zonedb.Point> | zonedb.InRoom<"lair">; den: zonedb.Point; hp: number; gold: number; readyAt: number };
  takenName: { id: zonedb.Key; by: zonedb.Key };
  offer: { id: zonedb.Key; at: zonedb.Owned; from: zonedb.Key; name: string; gives: Goods; wants: Goods; madeAt: number };
  stall: { id: zonedb.Key };
  listing: { id: zonedb.Key; at: zonedb.Owned; price: number; seller: zonedb.Key; name: string };
  guild: { id: zonedb.Key; name: string; members: zonedb.Key[]; lines: number; expelled: GuildExpelled[] };
  line: { id: zonedb.Key; at: zonedb.Owned; number: number; name: string; text: string };
  invitation: { id: zonedb.Key; at: zonedb.Owned; guild: zonedb.Key; name: string; from: zonedb.Key; madeAt: number; until: number };
}

export interface Events {
  blow: { at: zonedb.Outside<zonedb.Point> | zonedb.InRoom<"lair">; damage: number; onPlayer: boolean };
}

export type Game = {
  calls: {
    walk: { to: zonedb.Point };
    rename: { name: string };
    delve: {};
    climb: {};
    attack: { wolf: zonedb.Key };
    propose: { to: zonedb.Key; gives: Goods; wants: Goods };
    decline: { offer: zonedb.Key };
    accept: { offer: zonedb.Key };
    sell: { item: zonedb.Key; price: number };
    buy: { listing: zonedb.Key; price: number };
    withdraw: { listing: zonedb.Key };
    found: { name: string };
    invite: { guild: zonedb.Key; who: zonedb.Key };
    expel: { guild: zonedb.Key; who: zonedb.Key };
    enrol: { invitation: zonedb.Key };
    leave: {};
    say: { text: string };
    ban: { who: zonedb.Key; reason: string };
    pardon: { who: zonedb.Key };
    rebalance: { kind: zonedb.Key; damage: number };
  };
  queries: {
    bag: {
      args: {};
      tables: {
        player: Tables["player"];
        item: Tables["item"];
      };
    };
    catalogue: {
      args: {};
      tables: {
        itemKind: Tables["itemKind"];
      };
    };
    view: {
      args: {};
      tables: {
        player: Omit<Tables["player"], "goal" | "gold" | "kills" | "struckAt" | "guild" | "bannedFor">;
        wolf: Omit<Tables["wolf"], "den" | "gold" | "readyAt">;
      };
      events: {
        blow: Events["blow"];
      };
    };
    offers: {
      args: {};
      tables: {
        offer: Tables["offer"];
      };
    };
    cheapest: {
      args: { kind: zonedb.Key; count?: number };
      tables: {
        listing: Tables["listing"];
      };
    };
    myListings: {
      args: { kind: zonedb.Key };
      tables: {
        listing: Tables["listing"];
      };
    };
    hall: {
      args: {};
      tables: {
        guild: Omit<Tables["guild"], "lines" | "expelled">;
        player: Omit<Tables["player"], "at" | "goal" | "hp" | "gold" | "kills" | "struckAt" | "guild" | "bannedFor">;
        invitation: Tables["invitation"];
      };
    };
    chat: {
      args: {};
      tables: {
        line: Tables["line"];
      };
    };
  };
};

export const connect = (options?: zonedb.Options) => zonedb.connect<Game>(options);
