// Turns the values of a cloud's column into colours, each [red, green, blue], and a legend.
import { brief, element, extent, swatch } from "./drawing.js";

const distinct = [
  [86, 180, 233], [230, 159, 0], [31, 185, 140], [204, 121, 167],
  [240, 228, 66], [240, 112, 58], [122, 130, 245], [225, 230, 238],
];
const ramp = [[84, 62, 160], [52, 120, 184], [36, 168, 152], [122, 209, 81], [253, 231, 37]];
/** For a grid, behind agents that must stand out from it. */
const dimRamp = [[16, 14, 30], [62, 28, 84], [132, 48, 88], [190, 104, 72]];

export const css = (colour) => `rgb(${colour.map(Math.round).join(" ")})`;

export function colourOfCategory(index) {
  if (index < distinct.length) return distinct[index];
  // Steps of the golden angle keep near numbers far apart in hue.
  return [0, 1, 2].map((channel) => 160 + 90 * Math.cos(2.39996 * index + 2.0944 * channel));
}

function alongRamp(stops, share) {
  const place = share * (stops.length - 1);
  const below = Math.min(Math.floor(place), stops.length - 2);
  return stops[below].map((low, channel) => low + (place - below) * (stops[below + 1][channel] - low));
}

function byRamp(stops, [low, high]) {
  const bar = swatch(`linear-gradient(to right, ${stops.map(css).join(", ")})`);
  bar.className = "ramp";
  const colourOf = (value) => alongRamp(stops, (value - low) / (high - low || 1));
  return { colourOf, legend: [brief(low), bar, brief(high)] };
}

function byName(names) {
  const listed = names.slice(0, distinct.length);
  const legend = listed.flatMap((name, index) => [swatch(css(colourOfCategory(index))), name]);
  if (listed.length < names.length) legend.push(` and ${names.length - listed.length} more`);
  return { colourOf: colourOfCategory, legend };
}

const byNeuron = { colourOf: (index) => colourOfCategory(distinct.length + index), legend: [] };

function byValue(values) {
  const [low, high] = extent(values);
  if (high - low < distinct.length && values.every((value) => value === null || Number.isInteger(value))) {
    const { legend } = byName(Array.from({ length: high - low + 1 }, (_, index) => String(low + index)));
    return { colourOf: (value) => colourOfCategory(value - low), legend };
  }
  return byRamp(ramp, [low, high]);
}

/** An agent that lacks the field gets null, so that it does not cover those that have it. */
export function paint({ colour, values, kinds, owners }) {
  const names = new Map([["kind", kinds], ["owner", owners]]).get(colour);
  const { colourOf, legend } = colour === "neuron" ? byNeuron : names ? byName(names) : byValue(values);
  const note = values.includes(null) ? [" (agents without this field are hidden)"] : [];
  return { colours: values.map((value) => (value === null ? null : colourOf(value))), legend: [...legend, ...note] };
}

/** `slice` may be null. */
export function paintSlice(slice) {
  if (!slice) return { colours: [], legend: [] };
  const { colourOf, legend } = byRamp(dimRamp, extent(slice.values));
  const colours = slice.values.map((value) => (value === null ? null : colourOf(value)));
  return { colours, legend: [element("b", slice.grid), ...legend] };
}
