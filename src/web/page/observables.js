// One small chart for each observable.
import { byId, element, extent, ink, Sheet } from "./drawing.js";

function drawSeries(sheet, steps, values) {
  const { x, y } = sheet.axes(extent(steps), extent(values));
  const { pen } = sheet;
  pen.strokeStyle = ink.blue;
  pen.lineWidth = 1.5;
  pen.beginPath();
  values.forEach((value, index) => {
    if (value === null) return;
    if ((values[index - 1] ?? null) === null) pen.moveTo(x(steps[index]), y(value));
    pen.lineTo(x(steps[index]), y(value));
  });
  pen.stroke();
}

function drawHistogram(sheet, bins) {
  const { x, y } = sheet.axes([0, bins.length], [0, extent(bins)[1]], "first bin", "last bin");
  const width = Math.max(1, x(1) - x(0) - 1);
  bins.forEach((count, bin) => sheet.fill(ink.blue, x(bin), y(count), width, y(0) - y(count)));
}

const lastOf = (values) => values.at(-1)?.toLocaleString("en", { maximumSignificantDigits: 12 }) ?? "–";

let drawn = "";

export function showObservables({ run, steps, series, histograms }) {
  // The charts change only with a save, and the browser may share its cores with the nodes.
  const content = `${run?.id} ${steps.length} ${steps.at(-1)} ${byId("charts").clientWidth} ${devicePixelRatio}`;
  if (content === drawn) return;
  drawn = content;
  const charts = [
    ...series.map(({ name, values }) => [`${name}: ${lastOf(values)}`, (sheet) => drawSeries(sheet, steps, values)]),
    ...histograms.map(({ name, bins }) => [name, (sheet) => drawHistogram(sheet, bins)]),
  ];
  const figures = charts.map(([caption]) => element("figure", element("figcaption", caption), element("canvas")));
  byId("charts").replaceChildren(...figures);
  charts.forEach(([, draw], index) => draw(new Sheet(figures[index].lastChild)));
}
