import { memo, type PointerEvent } from "react";
import type { Client } from "zonedb-client";
import { useCall, useConnectionState, useQuery } from "zonedb-react";
import type { Game, Tables } from "./bindings.js";

export function Meadow({ db }: { db: Client<Game> }) {
  const { rows } = useQuery(db, "nearby");
  const [fly] = useCall(db, "fly");
  const [flash, { error }] = useCall(db, "flash");
  const state = useConnectionState(db);

  const { zoneSize } = db.grid;
  const metres = 2 * zoneSize; // The picture shows four zones.

  function follow({ currentTarget, clientX, clientY }: PointerEvent) {
    const { left, top, width } = currentTarget.getBoundingClientRect();
    fly({ to: { x: ((clientX - left) * metres) / width, y: ((clientY - top) * metres) / width } });
  }

  return (
    <>
      <svg viewBox={`0 0 ${metres} ${metres}`} onPointerMove={follow} onPointerDown={() => flash()}>
        <path d={`M${zoneSize} 0V${metres}M0 ${zoneSize}H${metres}`} />
        {rows.spark.map((spark) => (
          <Light key={spark.id} row={spark} radius={0.5} />
        ))}
        {rows.firefly.map((firefly) => (
          <Light key={firefly.id} row={firefly} radius={firefly.id === db.me ? 1.8 : 1.3} />
        ))}
      </svg>
      <p>
        Point to fly, and click to flash. Open this page in a second tab.{" "}
        <b>{error?.message ?? `${state}, ${rows.firefly.length} in sight`}</b>
      </p>
    </>
  );
}

// A row that has not changed is the same object, so only the lights that move are rendered again.
const Light = memo(({ row: { at, hue }, radius }: { row: Tables["firefly"]; radius: number }) => (
  <circle cx={at.x} cy={at.y} r={radius} color={`hsl(${hue} 100% 70%)`} />
));
