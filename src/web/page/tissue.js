// The sample of agents in 3D. It is drawn into plain pixels with a depth buffer, so it needs no GPU.
import { colourOfCategory, css, paint } from "./colours.js";
import { brief, byId, element, ink, whole } from "./drawing.js";

const canvas = byId("cloud");
const view = { turn: 0.6, tilt: 0.35, zoom: 1 };
let cloud = null;
let colours = [];
let frameIsAskedFor = false;

/** Takes a place in the world to [x, y] in pixels and a depth from -1, the nearest, to 1. z is up. */
function projection() {
  const [sizeX, sizeY, sizeZ] = cloud.world_size;
  const reach = Math.hypot(sizeX, sizeY, sizeZ) / 2;
  const scale = (view.zoom * Math.min(canvas.width, canvas.height)) / 2 / reach;
  const [cosTurn, sinTurn] = [Math.cos(view.turn), Math.sin(view.turn)];
  const [cosTilt, sinTilt] = [Math.cos(view.tilt), Math.sin(view.tilt)];
  return (x, y, z) => {
    const across = (x - sizeX / 2) * cosTurn - (y - sizeY / 2) * sinTurn;
    const away = (x - sizeX / 2) * sinTurn + (y - sizeY / 2) * cosTurn;
    const up = (z - sizeZ / 2) * cosTilt + away * sinTilt;
    const depth = away * cosTilt - (z - sizeZ / 2) * sinTilt;
    return [canvas.width / 2 + across * scale, canvas.height / 2 - up * scale, depth / reach];
  };
}

/** The pixels of a ball that is lit from the upper left, as [dx, dy, brightness]. */
function ball(radius) {
  const pixels = [];
  for (let dy = -Math.floor(radius); dy <= radius; ++dy) {
    for (let dx = -Math.floor(radius); dx <= radius; ++dx) {
      const offLight = Math.hypot(dx / radius + 0.35, dy / radius + 0.35);
      if (Math.hypot(dx, dy) <= radius) pixels.push([dx, dy, 1.15 - 0.4 * offLight]);
    }
  }
  return pixels;
}

/** So large that the balls would about cover the part of the world that was read. */
function ballRadius() {
  const [sizeX, sizeY, sizeZ] = cloud.world_size;
  const outline = (sizeX * sizeY + sizeY * sizeZ + sizeZ * sizeX) / (sizeX ** 2 + sizeY ** 2 + sizeZ ** 2);
  const area = canvas.height ** 2 * view.zoom * outline * cloud.share_read ** (2 / 3);
  return Math.min(Math.max(0.8 * Math.sqrt(area / colours.filter(Boolean).length) || 1, 1), 6);
}

function drawAgents(pen, project) {
  const { width, height } = canvas;
  const image = pen.createImageData(width, height);
  const nearest = new Float32Array(width * height).fill(Infinity);
  const pixels = ball(ballRadius());
  colours.forEach((colour, point) => {
    if (!colour) return;
    const [x, y, depth] = project(cloud.x[point], cloud.y[point], cloud.z[point]);
    for (const [dx, dy, brightness] of pixels) {
      const column = Math.round(x) + dx;
      const at = (Math.round(y) + dy) * width + column;
      if (column < 0 || column >= width || !(depth < nearest[at])) continue;
      nearest[at] = depth;
      const light = brightness * (0.8 - 0.35 * depth);
      for (let channel = 0; channel < 3; ++channel) image.data[4 * at + channel] = light * colour[channel];
      image.data[4 * at + 3] = 255;
    }
  });
  pen.putImageData(image, 0, 0);
}

function drawBox(pen, project, low, high, colour) {
  const corner = (bits) => project(...low.map((_, axis) => (bits & (1 << axis) ? high : low)[axis])).slice(0, 2);
  pen.strokeStyle = colour;
  pen.beginPath();
  for (let bits = 0; bits < 8; ++bits) {
    for (const axisBit of [1, 2, 4].filter((bit) => !(bits & bit))) {
      pen.moveTo(...corner(bits));
      pen.lineTo(...corner(bits | axisBit));
    }
  }
  pen.stroke();
}

function draw() {
  frameIsAskedFor = false;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  if (!cloud) return;
  const pen = canvas.getContext("2d");
  const project = projection();
  drawAgents(pen, project);
  pen.globalCompositeOperation = "destination-over";
  drawBox(pen, project, [0, 0, 0], cloud.world_size, ink.grey);
  if (cloud.colour !== "owner") return;
  pen.globalAlpha = Math.min(0.7, 1.5 / Math.cbrt(cloud.regions.length));
  for (const { low, high, owner } of cloud.regions) drawBox(pen, project, low, high, css(colourOfCategory(owner)));
}

function redraw() {
  if (!frameIsAskedFor) requestAnimationFrame(draw);
  frameIsAskedFor = true;
}

function caption() {
  const blocks = cloud.share_read < 1 ? `, from blocks that make up ${brief(100 * cloud.share_read)}% of it` : "";
  const sample = `${whole(cloud.x.length)} of the ${whole(cloud.agents)} agents of saved step ${whole(cloud.step)}`;
  return `${sample}${blocks}. Drag to turn, and scroll to zoom.`;
}

function offerColumns() {
  const choice = byId("colour");
  const names = [...new Set(["kind", ...cloud.columns.filter((name) => name === "owner"), ...cloud.columns])];
  if (names.join() === [...choice.options].map((option) => option.value).join()) return;
  choice.replaceChildren(...names.map((name) => element("option", name)));
  choice.value = cloud.colour;
}

export function showCloud(next) {
  const flat = next.world_size[2] === 0;
  if (next.run !== cloud?.run && flat) Object.assign(view, { turn: 0, tilt: Math.PI / 2 });
  cloud = next;
  const painted = paint(cloud);
  colours = painted.colours;
  byId("cloud-legend").replaceChildren(...painted.legend);
  byId("cloud-caption").textContent = caption();
  offerColumns();
  redraw();
}

canvas.addEventListener("pointerdown", (event) => canvas.setPointerCapture(event.pointerId));
canvas.addEventListener("pointermove", (event) => {
  if (!canvas.hasPointerCapture(event.pointerId)) return;
  view.turn += event.movementX / 150;
  view.tilt = Math.min(Math.max(view.tilt + event.movementY / 150, -Math.PI / 2), Math.PI / 2);
  redraw();
});
canvas.addEventListener("wheel", (event) => {
  event.preventDefault();
  view.zoom = Math.min(Math.max(view.zoom * Math.exp(-event.deltaY / 600), 0.5), 50);
  redraw();
});
addEventListener("resize", redraw);
