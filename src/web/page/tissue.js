// Draws a cloud: cells as balls, neurites as lines to their parents, and a slice of a grid.
import { Camera } from "./camera.js";
import { colourOfCategory, css, paint, paintSlice } from "./colours.js";
import { brief, byId, extent, ink, Sheet, whole } from "./drawing.js";
import { Raster } from "./raster.js";

const canvas = byId("cloud");
const camera = new Camera(canvas, () => redraw(1));
/** Once the view has rested this long, it is drawn again with four times the pixels. */
const restMs = 150;
let cloud = null;
let colours = [];
let sliceColours = [];
/** The box, as [low, high], of all agents seen in this run and cut, so that the view holds still between frames. */
let occupied = null;
let frame, rest;

function growOccupied() {
  if (cloud.x.length === 0) return;
  const margin = Math.max(extent(cloud.diameters)[1], 0.01 * Math.max(...cloud.world_size));
  occupied ??= [[...cloud.high], [...cloud.low]];
  const [low, high] = occupied;
  [cloud.x, cloud.y, cloud.z].map(extent).forEach(([least, most], axis) => {
    low[axis] = Math.min(low[axis], Math.max(least - margin, cloud.low[axis]));
    high[axis] = Math.max(high[axis], Math.min(most + margin, cloud.high[axis]));
  });
}

/** In pixels, for agents that have no size: specks among others that have one, or else enough to be seen. */
function dotRadius(height) {
  if (cloud.diameters.some((diameter) => diameter > 0)) return height / 1000;
  return height * Math.min((0.3 * Math.sqrt(camera.zoom)) / Math.sqrt(cloud.x.length), 0.008);
}

function drawAgents(raster, { project, scale }) {
  const places = cloud.x.map((x, point) => project([x, cloud.y[point], cloud.z[point]]));
  const dot = dotRadius(raster.image.height);
  places.forEach((place, point) => {
    if (!colours[point]) return;
    const radius = cloud.diameters[point] > 0 ? (scale * cloud.diameters[point]) / 2 : dot;
    const parent = places[cloud.parents[point]];
    if (parent) raster.line(place, parent, radius, colours[point]);
    else raster.ball(place, radius, colours[point]);
  });
}

/** In a cut it is drawn at the back of the slab, where it hides no agent. */
function drawSlice(raster, { project }) {
  const { axis, counts } = cloud.slice;
  const [a, b] = [0, 1, 2].filter((other) => other !== axis);
  const back = (axis === 2 ? cloud.low : cloud.high)[axis];
  const level = cloud.cut ? back : cloud.world_size[axis] / 2;
  const corner = (far) => project(cloud.world_size.map((side, at) => (at === axis ? level : at === far ? side : 0)));
  const colourAt = (shareA, shareB) =>
    sliceColours[Math.floor(shareB * counts[b]) * counts[a] + Math.floor(shareA * counts[a])];
  raster.plane(corner(-1), corner(a), corner(b), colourAt);
}

function drawBox(pen, project, low, high, colour) {
  const corner = (bits) => project(low.map((_, axis) => (bits & (1 << axis) ? high : low)[axis])).slice(0, 2);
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

/** Its length is in the model's own unit. */
function drawScale(sheet, scale) {
  const decade = 10 ** Math.floor(Math.log10(120 / scale));
  const length = decade * ([5, 2].find((times) => times * decade * scale <= 120) ?? 1);
  sheet.fill(ink.quiet, 10, sheet.height - 12, length * scale, 2);
  sheet.label(brief(length), 16 + length * scale, sheet.height - 11);
}

function draw(fineness) {
  const sheet = new Sheet(canvas);
  const { pen } = sheet;
  const box = occupied && !cloud.slice ? occupied : [cloud.low, cloud.high];
  const outline = camera.lens(...box, sheet.width, sheet.height);
  drawBox(pen, outline.project, cloud.low, cloud.high, ink.rule);
  if (cloud.colour === "owner" && !cloud.cut) {
    pen.globalAlpha = Math.min(0.7, 1.5 / Math.cbrt(cloud.regions.length));
    for (const { low, high, owner } of cloud.regions) drawBox(pen, outline.project, low, high, css(colourOfCategory(owner)));
    pen.globalAlpha = 1;
  }
  const [width, height] = [fineness * sheet.width, fineness * sheet.height];
  const lens = camera.lens(...box, width, height);
  const raster = new Raster(width, height, lens.deepest);
  drawAgents(raster, lens);
  if (cloud.slice) drawSlice(raster, lens);
  const layer = Object.assign(document.createElement("canvas"), { width, height });
  layer.getContext("2d").putImageData(raster.image, 0, 0);
  pen.drawImage(layer, 0, 0, sheet.width, sheet.height);
  drawScale(sheet, outline.scale);
  canvas.setAttribute("aria-busy", fineness === 1);
}

function redraw(fineness) {
  if (!cloud) return;
  canvas.setAttribute("aria-busy", true);
  cancelAnimationFrame(frame);
  clearTimeout(rest);
  frame = requestAnimationFrame(() => {
    draw(fineness);
    if (fineness === 1) rest = setTimeout(redraw, restMs, 2);
  });
}

function caption() {
  const source = cloud.film ? "recorded at" : "of saved";
  const count = `${whole(cloud.x.length)} of the ${whole(cloud.agents)} agents ${source} step ${whole(cloud.step)}`;
  const axis = cloud.cut ? "xyz".indexOf(cloud.cut) : -1;
  const where = cloud.cut ? ` with ${cloud.cut} from ${brief(cloud.low[axis])} to ${brief(cloud.high[axis])}` : "";
  const amount = cloud.share === null ? "sample" : `${brief(100 * cloud.share)}%`;
  const share = cloud.share === 1 ? "all" : `a random ${amount}`;
  return `${count}: ${share} of the chosen kinds${where}.`;
}

export function showCloud(next) {
  if (next.run !== cloud?.run || next.cut !== cloud.cut) {
    camera.face(next.cut ? "xyz".indexOf(next.cut) : next.world_size.lastIndexOf(0));
    occupied = null;
  }
  cloud = next;
  growOccupied();
  const [agents, slice] = [paint(cloud), paintSlice(cloud.slice)];
  [colours, sliceColours] = [agents.colours, slice.colours];
  byId("cloud-legend").replaceChildren(...agents.legend, ...slice.legend);
  byId("cloud-caption").textContent = caption();
  redraw(2);
}

addEventListener("resize", () => redraw(1));
