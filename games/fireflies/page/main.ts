import { connect } from "./bindings.js";

// Each tab is a player, so that you can play against yourself. Without `storage`, a guest outlasts its tab.
const db = await connect({ storage: sessionStorage });
const nearby = db.subscribe("nearby");
// A publish that drops a query ends its subscriptions for good, so the page starts again after the next one.
nearby.on("failed", (error) => {
  reportError(error);
  db.on("game", () => location.reload());
});

const canvas = document.querySelector("canvas")!;
const pen = canvas.getContext("2d")!;
const { zoneSize } = db.grid;
const metres = 2 * zoneSize; // The canvas shows four zones.
pen.scale(canvas.width / metres, canvas.width / metres);

canvas.onpointermove = ({ offsetX, offsetY }) => {
  const scale = metres / canvas.clientWidth;
  db.call("fly", { to: { x: offsetX * scale, y: offsetY * scale } }).catch(console.warn);
};
canvas.onpointerdown = () => db.call("flash").catch(console.warn);

function glow({ at, hue }: { at: { x: number; y: number }; hue: number }, radius: number) {
  pen.fillStyle = pen.shadowColor = `hsl(${hue} 100% 70%)`;
  pen.shadowBlur = 40;
  pen.beginPath();
  pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
  pen.fill();
  pen.shadowBlur = 0;
}

function draw() {
  pen.clearRect(0, 0, metres, metres);
  pen.fillStyle = "#26314d";
  pen.fillRect(zoneSize, 0, 0.2, metres);
  pen.fillRect(0, zoneSize, metres, 0.2);
  for (const spark of nearby.rows("spark").values()) glow(spark, 0.5);
  for (const firefly of nearby.rows("firefly").values()) glow(firefly, firefly.id === db.me ? 1.8 : 1.3);
  document.querySelector("#state")!.textContent = `${db.state}, ${nearby.rows("firefly").size} in sight`;
}

// Changes may come faster than the screen shows them.
let drawing = 0;
function redraw() {
  drawing ||= requestAnimationFrame(() => ((drawing = 0), draw()));
}
db.on("frame", redraw);
db.on("state", redraw);
