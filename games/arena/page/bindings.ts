// Written by `zonedb generate`, and by `zonedb dev` on every save. Change the game, not this file.

import * as zonedb from "zonedb-client";

export interface Tables {
  blob: { id: zonedb.Key; at: zonedb.Point; name: string; mass: number; course: zonedb.Point };
  pellet: { id: zonedb.Key; at: zonedb.Point; mass: number };
  reserve: { id: zonedb.Key; mass: number };
}

export type Game = {
  calls: {
    join: { name: string };
    leave: {};
    steer: { course: zonedb.Point };
  };
  queries: {
    view: {
      args: {};
      tables: {
        blob: Omit<Tables["blob"], "course">;
        pellet: Tables["pellet"];
      };
    };
    spectate: {
      args: { at: zonedb.Point };
      tables: {
        blob: Omit<Tables["blob"], "course">;
        pellet: Tables["pellet"];
      };
    };
    leaders: {
      args: {};
      tables: {
        blob: Omit<Tables["blob"], "at" | "course">;
      };
    };
  };
};

export const connect = (options?: zonedb.Options) => zonedb.connect<Game>(options);
