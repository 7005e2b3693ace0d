// Where each node's time goes. Sorted by work, a thousand bars read as one curve, with stragglers at its head.
import { brief, byId, element, extent, ink, Sheet, swatch, whole } from "./drawing.js";

export const parts = { compute: ink.blue, exchange: ink.orange, saving: ink.green, waiting: ink.grey };
const mostRows = 8;

const work = (node) => node.compute + node.exchange + node.saving;
const steps = (node) => node.state === "STEPPING";
const stateOf = (node) => node.state.toLowerCase().replace("_", " ");

function drawBars(nodes) {
  const sheet = new Sheet(byId("node-bars"));
  if (nodes.length === 0) return;
  const [, longest] = extent(nodes.map((node) => 1000 * (work(node) + node.waiting)));
  const { x, y } = sheet.axes([0, nodes.length], [0, longest], "most work, in ms", "least work");
  const gap = x(1) - x(0) > 6 ? 2 : 0;
  // Backwards, so that where nodes share a pixel the busiest is seen.
  for (let index = nodes.length - 1; index >= 0; --index) {
    const left = Math.floor(x(index));
    const width = Math.max(1, Math.floor(x(index + 1)) - left - gap);
    let below = 0;
    for (const [part, colour] of Object.entries(parts)) {
      const above = below + 1000 * nodes[index][part];
      sheet.fill(colour, left, y(above), width, y(below) - y(above));
      below = above;
    }
  }
}

function rowOf(node) {
  const times = [node.compute, node.exchange, node.waiting].map((seconds) => (1000 * seconds).toFixed(1));
  const cells = [node.name, stateOf(node), whole(node.agents), whole(node.memory_bytes / 2 ** 20), ...times];
  return element("tr", ...cells.map((text) => element("td", text)));
}

function summary(all, stepping) {
  if (all.length === 0) return "No node is running.";
  const counts = new Map();
  for (const node of all) counts.set(stateOf(node), (counts.get(stateOf(node)) ?? 0) + 1);
  const sentences = [`Nodes: ${[...counts].map(([state, count]) => `${whole(count)} ${state}`).join(", ")}.`];
  const mean = stepping.reduce((sum, node) => sum + work(node), 0) / stepping.length;
  if (mean > 0) sentences.push(`The busiest has ${brief(work(stepping[0]) / mean)} times the mean work.`);
  if (all.length > mostRows) sentences.push("Only the busiest, and some that do not step, are listed.");
  return sentences.join(" ");
}

export function showNodes({ nodes }) {
  const stepping = nodes.filter(steps).sort((a, b) => work(b) - work(a));
  const others = nodes.filter((node) => !steps(node)).slice(0, Math.max(mostRows / 2, mostRows - stepping.length));
  drawBars(stepping);
  byId("node-legend").replaceChildren(...Object.entries(parts).flatMap(([part, colour]) => [swatch(colour), part]));
  byId("node-rows").replaceChildren(...[...stepping.slice(0, mostRows - others.length), ...others].map(rowOf));
  byId("node-caption").textContent = summary(nodes, stepping);
}
