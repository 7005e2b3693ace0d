// The run's name and figures, and its timeline.
import { byId, element, ink, Sheet, whole } from "./drawing.js";

const paceWindowMs = 30000;
const mostFailuresListed = 3;
let sightings = [];

/** Over the last half minute, since a growing model slows down. At first, from the run's median step. */
function secondsPerStep(run) {
  const now = performance.now();
  sightings = sightings.filter((old) => old.id === run.id && old.step <= run.step && now - old.time < paceWindowMs);
  sightings.push({ id: run.id, step: run.step, time: now });
  const [first] = sightings;
  const known = now - first.time > paceWindowMs / 5 && run.step > first.step;
  return known ? (now - first.time) / 1000 / (run.step - first.step) : run.step_ms / 1000;
}

function durationText(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 100) return `${Math.ceil(seconds)} s`;
  if (minutes < 60) return `${minutes} min`;
  if (minutes < 48 * 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return `${whole(minutes / 60 / 24)} days`;
}

function phaseOf(run) {
  if (run.phase === "RUN_ACTIVE") return run.reason ? "waiting" : "running";
  return run.phase.replace("RUN_", "").toLowerCase();
}

function copiesText({ copies, machines, storage }) {
  if (storage === "STORAGE_SHARED") return `${copies} on shared storage`;
  const where = storage === "STORAGE_MEMORY" ? "in the memory of" : "on";
  return `${copies} ${where} ${machines} machine${machines === 1 ? "" : "s"}`;
}

function showFigures(run) {
  const phase = phaseOf(run);
  const pace = phase === "running" ? secondsPerStep(run) : 0;
  const saved = run.saved_step !== null;
  const settings = Object.entries(run.settings).map(([key, value]) => `${key}=${value}`);
  const whose = [run.name && `named “${run.name}”`, run.owner && `submitted by ${run.owner}`].filter(Boolean);
  const texts = {
    "model": run.model,
    "phase": run.reason ? `${phase}: ${run.reason}` : phase,
    "definition": [`run ${run.id}`, ...whose, `seed ${run.seed}`, ...settings].join(" · "),
    "step": `${whole(run.step)} of ${whole(run.last_step)}`,
    "time-left": pace > 0 && durationText(pace * (run.last_step - run.step)),
    "saved-step": saved && whole(run.saved_step),
    "agents": saved && whole(run.agents),
    "copies": run.copies > 0 && copiesText(run),
    "digest": run.digest,
  };
  for (const [id, text] of Object.entries(texts)) {
    // Writing the same text again would undo a selection of it.
    if (byId(id).textContent !== text) byId(id).textContent = text || "–";
  }
  byId("phase").className = phase;
  document.title = `${run.model}: step ${whole(run.step)}`;
}

function drawTimeline({ run, saves, rebalances, recoveries }) {
  const sheet = new Sheet(byId("timeline"));
  const left = 76;
  const x = (step) => left + ((sheet.width - left - 3) * (step - run.first_step)) / (run.last_step - run.first_step || 1);
  const lane = (index, name) => {
    sheet.label(name, 0, 22 * index + 9);
    const mark = (colour, from, to = from) => sheet.fill(colour, x(from), 22 * index + 2, x(to) - x(from) + 3, 14);
    mark(index === 0 ? ink.rule : "#1c222c", run.first_step, run.last_step);
    return mark;
  };
  const [progress, saved, rebalanced, failed] = ["progress", "saves", "rebalances", "failures"].map((name, index) =>
    lane(index, name),
  );
  progress(ink.grey, run.first_step, run.step);
  if (run.saved_step !== null) progress(ink.green, run.first_step, run.saved_step);
  for (const step of saves) saved(ink.green, step);
  for (const some of rebalances) rebalanced(`${ink.pink}88`, some.after_step, some.by_step);
  for (const recovery of recoveries) failed(ink.red, Math.max(recovery.from_step, run.first_step));
  for (const [share, align] of [[0, "left"], [0.25, "center"], [0.5, "center"], [0.75, "center"], [1, "right"]]) {
    const step = Math.round(run.first_step + share * (run.last_step - run.first_step));
    sheet.label(whole(step), x(step), 96, align);
  }
}

export function showProgress(news) {
  if (!news.run) return;
  showFigures(news.run);
  drawTimeline(news);
  const latest = news.recoveries.slice(-mostFailuresListed);
  byId("failures").replaceChildren(
    ...latest.map(({ from_step, reason }) => element("li", `Back to step ${whole(from_step)}: ${reason}`)),
  );
}
