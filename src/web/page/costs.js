// What the run's steps have cost, in place of the nodes' figures when no node is stepping.
import { brief, byId, element, Sheet, swatch } from "./drawing.js";
import { parts } from "./nodes.js";

const ms = (milliseconds) => `${brief(milliseconds)} ms`;

function drawMeanStep(step) {
  const sheet = new Sheet(byId("cost-bar"));
  const total = Object.keys(parts).reduce((sum, part) => sum + step[part], 0);
  let left = 0;
  for (const [part, colour] of Object.entries(parts)) {
    sheet.fill(colour, left, 0, (sheet.width * step[part]) / total, sheet.height);
    left += (sheet.width * step[part]) / total;
  }
}

function figuresOf({ step_ms, costs }) {
  const saveMiB = costs.save_bytes / costs.saves / 2 ** 20;
  return [
    ["Median step", ms(step_ms)],
    ["99th percentile", ms(costs.step_ms_p99)],
    ["Longest", ms(costs.step_ms_max)],
    ["Agent-updates a second, while stepping", brief(costs.updates / costs.stepping_seconds)],
    costs.imbalance > 0 && ["Busiest node over the mean", brief(costs.imbalance)],
    costs.halo_bytes_per_ghost > 0 && ["Bytes for a ghost", brief(costs.halo_bytes_per_ghost)],
    costs.saves > 0 && ["Mean save", `${brief(saveMiB)} MiB in ${brief(costs.mean_save_seconds)} s`],
  ].filter(Boolean);
}

export function showCosts({ run, nodes }) {
  const wanted = run?.costs.stepping_seconds > 0 && !nodes.some((node) => node.state === "STEPPING");
  byId("costs").hidden = !wanted;
  byId("nodes").hidden = wanted && nodes.length === 0;
  if (!wanted) return;
  const step = run.costs.mean_step;
  drawMeanStep(step);
  byId("cost-legend").replaceChildren(
    ...Object.entries(parts).flatMap(([part, colour]) => [swatch(colour), `${part} ${ms(1000 * step[part])}`]),
  );
  byId("cost-figures").replaceChildren(
    ...figuresOf(run).map(([name, value]) => element("div", element("dt", name), element("dd", value))),
  );
}
