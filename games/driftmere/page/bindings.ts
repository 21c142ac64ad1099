// Written by `zonedb generate`, and by `zonedb dev` on every save. Change the game, not this file.

import * as zonedb from "zonedb-client";

export interface Tables {
  player: { id: zonedb.Key; at: zonedb.Point; hp: number; gold: number; payload: Uint8Array };
  npc: { id: zonedb.Key; at: zonedb.Point; hp: number; payload: Uint8Array };
  prop: { id: zonedb.Key; at: zonedb.Point; payload: Uint8Array };
  item: { id: zonedb.Key; at: zonedb.Point | zonedb.Owned; payload: Uint8Array };
  chat: { id: zonedb.Key; at: zonedb.Point; from: zonedb.Key; payload: Uint8Array };
}

export type Game = {
  calls: {
    join: { at?: zonedb.Point };
    move: { to: zonedb.Point };
    teleport: { to: zonedb.Point };
    say: { payload: Uint8Array; ttl?: number };
    attack: { kind: string; target: zonedb.Key; range: number };
    pick_up: { item: zonedb.Key; range: number };
    drop: { item: zonedb.Key };
    give: { to: zonedb.Key; amount: number };
  };
  queries: {
    view: {
      args: { radius: number; nearest?: number | null; kinds?: string[] | null; hp_below?: number | null };
      tables: {
        player: Omit<Tables["player"], "gold">;
        npc: Tables["npc"];
        prop: Tables["prop"];
        item: Tables["item"];
        chat: Tables["chat"];
      };
    };
    city: {
      args: { min: zonedb.Point; max: zonedb.Point; kinds?: string[] | null; hp_below?: number | null };
      tables: {
        player: Omit<Tables["player"], "gold">;
        npc: Tables["npc"];
        prop: Tables["prop"];
        item: Tables["item"];
        chat: Tables["chat"];
      };
    };
    inventory: {
      args: {};
      tables: {
        player: Tables["player"];
        item: Tables["item"];
      };
    };
    follow: {
      args: { players: zonedb.Key[] };
      tables: {
        player: Omit<Tables["player"], "gold">;
      };
    };
  };
};

export const connect = (options?: zonedb.Options) => zonedb.connect<Game>(options);
