// What all parts of the page share: colours, numbers as text, and canvases.

export const ink = {
  quiet: "#98a2b3", rule: "#2a3340", grey: "#566274",
  blue: "#56b4e9", green: "#1fb98c", orange: "#e69f00", red: "#f0703a", pink: "#cc79a7",
};

export const byId = (id) => document.getElementById(id);

export const whole = (number) => Math.round(number).toLocaleString("en");

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** In a few characters, however large or small. */
export function brief(number) {
  const size = Math.abs(number);
  return size !== 0 && (size < 1e-3 || size >= 1e15) ? number.toExponential(2) : compact.format(number);
}

/** The least and the greatest of the values that are numbers; [0, 0] if none is. */
export function extent(values) {
  let [low, high] = [Infinity, -Infinity];
  for (const value of values) {
    if (value === null) continue;
    low = Math.min(low, value);
    high = Math.max(high, value);
  }
  return low <= high ? [low, high] : [0, 0];
}

/** Children that are strings become text, never markup. */
export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

export function swatch(background) {
  const patch = element("i");
  patch.style.background = background;
  return patch;
}

/** A cleared canvas, to be drawn on in CSS pixels. */
export class Sheet {
  constructor(canvas) {
    [this.width, this.height] = [canvas.clientWidth, canvas.clientHeight];
    canvas.width = this.width * devicePixelRatio;
    canvas.height = this.height * devicePixelRatio;
    this.pen = canvas.getContext("2d");
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.font = "11px system-ui, sans-serif";
    this.pen.textBaseline = "middle";
  }

  fill(colour, x, y, width, height) {
    this.pen.fillStyle = colour;
    this.pen.fillRect(x, y, width, height);
  }

  label(text, x, y, align = "left") {
    this.pen.fillStyle = ink.quiet;
    this.pen.textAlign = align;
    this.pen.fillText(text, x, y);
  }

  /** Draws and labels two axes, and returns the functions that take values to pixels. */
  axes([left, right], [low, high], leftText = whole(left), rightText = whole(right)) {
    const [x0, x1, y0, y1] = [52, this.width - 2, this.height - 18, 8];
    const x = (value) => x0 + ((x1 - x0) * (value - left)) / (right - left || 1);
    const y = (value) => y0 + (y1 - y0) * (high > low ? (value - low) / (high - low) : 0.5);
    for (const value of new Set([low, (low + high) / 2, high])) {
      this.fill(ink.rule, x0, y(value), x1 - x0, 1);
      this.label(brief(value), x0 - 6, y(value), "right");
    }
    this.label(leftText, x0, y0 + 11);
    this.label(rightText, x1, y0 + 11, "right");
    return { x, y };
  }
}
