// Balls, lines and a coloured plane in plain pixels with a depth buffer, so that the page needs no GPU.
// A place is [x, y, depth], in pixels, and a colour is [red, green, blue].

export class Raster {
  /** Things fade with depth, from -`deepest` to `deepest`. */
  constructor(width, height, deepest) {
    this.image = new ImageData(width, height);
    this.depths = new Float32Array(width * height).fill(Infinity);
    this.deepest = Math.max(deepest, 1);
  }

  light(depth) {
    if (this.deepest === 1) return 1;
    const nearness = Math.min(Math.max(0.5 - (0.5 * depth) / this.deepest, 0), 1);
    return 0.35 + 0.75 * nearness ** 1.5;
  }

  set(at, depth, colour, light) {
    const { data } = this.image;
    this.depths[at] = depth;
    data[4 * at] = light * colour[0];
    data[4 * at + 1] = light * colour[1];
    data[4 * at + 2] = light * colour[2];
    data[4 * at + 3] = 255;
  }

  /** It is lit from the upper left, and covers at least one pixel. */
  ball([x, y, depth], radius, colour) {
    if (radius < 1.5) return this.line([x, y, depth], [x, y, depth], radius, colour);
    const { width, height } = this.image;
    const light = this.light(depth);
    for (let row = Math.max(Math.ceil(y - radius), 0); row <= y + radius && row < height; ++row) {
      for (let column = Math.max(Math.ceil(x - radius), 0); column <= x + radius && column < width; ++column) {
        const right = (column - x) / radius;
        const down = (row - y) / radius;
        const out = Math.sqrt(1 - right * right - down * down);
        const at = row * width + column;
        if (!(depth - out * radius < this.depths[at])) continue;
        this.set(at, depth - out * radius, colour, light * (0.5 + 0.62 * (0.85 * out - 0.37 * (right + down))));
      }
    }
  }

  /** With round ends, and at least one pixel wide. */
  line([x, y, depth], [endX, endY, endDepth], radius, colour) {
    const { width, height } = this.image;
    const reach = Math.max(radius, 0.71);
    const [spanX, spanY] = [endX - x, endY - y];
    const perLength = 1 / (spanX * spanX + spanY * spanY || 1);
    const light = this.light(depth);
    const left = Math.max(Math.ceil(Math.min(x, endX) - reach), 0);
    const right = Math.min(Math.max(x, endX) + reach, width - 1);
    const bottom = Math.min(Math.max(y, endY) + reach, height - 1);
    for (let row = Math.max(Math.ceil(Math.min(y, endY) - reach), 0); row <= bottom; ++row) {
      for (let column = left; column <= right; ++column) {
        const share = Math.min(Math.max(((column - x) * spanX + (row - y) * spanY) * perLength, 0), 1);
        const off = ((column - x - share * spanX) ** 2 + (row - y - share * spanY) ** 2) / (reach * reach);
        const here = depth + share * (endDepth - depth);
        const at = row * width + column;
        if (off <= 1 && here < this.depths[at]) this.set(at, here, colour, light * (1.05 - 0.3 * off));
      }
    }
  }

  /**
   * The parallelogram with a corner at `origin`, and the two next to it at `endA` and `endB`.
   * It lies a pixel deeper, behind agents that are in it.
   * `colourAt` takes the shares of the way to each, and may return null.
   */
  plane(origin, endA, endB, colourAt) {
    const { width, height } = this.image;
    const [a, b] = [endA, endB].map((end) => end.map((value, axis) => value - origin[axis]));
    const area = a[0] * b[1] - a[1] * b[0];
    for (let row = 0; row < height; ++row) {
      for (let column = 0; column < width; ++column) {
        const shareA = ((column - origin[0]) * b[1] - (row - origin[1]) * b[0]) / area;
        const shareB = ((row - origin[1]) * a[0] - (column - origin[0]) * a[1]) / area;
        if (!(shareA >= 0 && shareA < 1 && shareB >= 0 && shareB < 1)) continue;
        const depth = 1 + origin[2] + shareA * a[2] + shareB * b[2];
        const colour = depth < this.depths[row * width + column] && colourAt(shareA, shareB);
        if (colour) this.set(row * width + column, depth, colour, 1);
      }
    }
  }
}
