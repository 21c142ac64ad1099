// The history of the changes that this tab has seen. It outlasts a reload.

import { fillTable } from "./dom.js";

const STORED = "zonedb.events";
const EVENTS_KEPT = 200;

interface History {
  /** The last state of each subject, such as "node 1". */
  states: Record<string, string>;
  /** The latest first. */
  events: { number: number; at: number; subject: string; state: string }[];
}

const { states, events }: History = JSON.parse(sessionStorage.getItem(STORED) ?? "null") ?? {
  states: {},
  events: [],
};

/** Records an event if the subject's state has changed, or is first seen and is not the `usual` one. */
export function note(subject: string, state: string, usual = state): void {
  if (states[subject] === state) return;
  const before = states[subject] ?? usual;
  states[subject] = state;
  if (state !== before)
    events.unshift({ number: (events[0]?.number ?? 0) + 1, at: Date.now(), subject, state });
  events.splice(EVENTS_KEPT);
  sessionStorage.setItem(STORED, JSON.stringify({ states, events }));
  showEvents();
}

function showEvents(): void {
  fillTable(
    "#events",
    ["Event", "Time", "Of", "Became"],
    events.map(({ number, at, subject, state }) => [number, new Date(at).toLocaleString(), subject, state]),
  );
}

showEvents();
