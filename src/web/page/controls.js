// What the user has chosen to see: a frame, a cut, a grid, kinds and a colour.
import { byId, element, whole } from "./drawing.js";

const slider = byId("frame");
let frames = [];
/** Null while the slider is at its end, where the page follows the run. */
let chosenStep = null;
let shownStep = null;

/** Each option is [value, text]. They are left alone unless they differ, since the list may be open. */
function offer(id, options, chosen) {
  const choice = byId(id);
  choice.parentElement.hidden = options.length < 2;
  if (options.map(([value]) => value).join() === [...choice.options].map(({ value }) => value).join()) return;
  choice.replaceChildren(...options.map(([value, text]) => new Option(text, value)));
  choice.value = chosen;
}

const kindBoxes = () => [...byId("kinds").querySelectorAll("input")];

function offerKinds(kinds) {
  if (kinds.join() === kindBoxes().map(({ value }) => value).join()) return;
  const box = (value) => Object.assign(element("input"), { type: "checkbox", value, checked: true });
  byId("kinds").replaceChildren(...kinds.map((kind) => element("label", box(kind), kind)));
}

function labelSlider() {
  const step = chosenStep ?? shownStep;
  byId("frame-step").textContent = step === null ? "" : `step ${whole(step)}${step === shownStep ? "" : ", waiting for it"}`;
}

export function offerChoices(cloud) {
  offer("colour", cloud.columns.map((name) => [name, name]), cloud.colour);
  offer("cut", cloud.cuts.map((axis) => [axis, axis ? `a cut across ${axis}` : "the whole"]), cloud.cut);
  offer("grid", ["", ...cloud.grids].map((name) => [name, name || "none"]), cloud.slice?.grid ?? "");
  offerKinds(cloud.kinds);
  shownStep = cloud.step;
  labelSlider();
}

export function offerFrames({ run }) {
  const films = run?.films ?? [];
  offer("film", [["", "saved steps"], ...films.map(({ name }) => [name, `the recorded ${name}`])], films[0]?.name ?? "");
  frames = (films.find(({ name }) => name === byId("film").value) ?? run)?.frames ?? [];
  // A step that is no longer kept stays on the screen only if it got there.
  if (!frames.includes(chosenStep) && chosenStep !== shownStep) chosenStep = null;
  slider.parentElement.hidden = frames.length < 2;
  slider.max = Math.max(frames.length - 1, 0);
  slider.value = chosenStep === null ? slider.max : frames.findLastIndex((step) => step <= chosenStep);
  labelSlider();
}

/** As the server takes them. */
export function choices() {
  const query = new URLSearchParams(["colour", "cut", "grid", "film"].map((id) => [id, byId(id).value]));
  for (const { checked, value } of kindBoxes()) if (!checked) query.append("hide", value);
  if (chosenStep !== null) query.set("step", chosenStep);
  return query.toString();
}

export function whenChosen(changed) {
  byId("tissue").addEventListener("input", ({ target }) => {
    if (target === slider) chosenStep = slider.value === slider.max ? null : frames[slider.value];
    labelSlider();
    changed();
  });
  byId("film").addEventListener("change", () => (chosenStep = null));
  byId("tissue").addEventListener("change", changed);
}
