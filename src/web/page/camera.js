// Where the tissue is seen from, and the pointer's part in that. z is up, and there is no perspective.

const slanted = { turn: 0.5, tilt: 0.25 };
/** Each looks along its axis, so that it faces a cut. */
const along = [{ turn: Math.PI / 2, tilt: 0 }, { turn: 0, tilt: 0 }, { turn: 0, tilt: Math.PI / 2 }];
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];

/** The directions in the world that run right, up and away on the screen. */
function basis({ turn, tilt }) {
  const [cosTurn, sinTurn, cosTilt, sinTilt] = [Math.cos(turn), Math.sin(turn), Math.cos(tilt), Math.sin(tilt)];
  return [
    [cosTurn, -sinTurn, 0],
    [sinTurn * sinTilt, cosTurn * sinTilt, cosTilt],
    [sinTurn * cosTilt, cosTurn * cosTilt, -sinTilt],
  ];
}

export class Camera {
  /** Calls `moved` whenever the user changes the view. */
  constructor(canvas, moved) {
    this.face(-1);
    canvas.addEventListener("pointerdown", (event) => canvas.setPointerCapture(event.pointerId));
    canvas.addEventListener("pointermove", (event) => {
      if (!canvas.hasPointerCapture(event.pointerId)) return;
      if (event.shiftKey) {
        this.shift[0] += event.movementX / canvas.clientHeight;
        this.shift[1] += event.movementY / canvas.clientHeight;
      } else {
        this.turn += event.movementX / 150;
        this.tilt = Math.min(Math.max(this.tilt + event.movementY / 150, -Math.PI / 2), Math.PI / 2);
      }
      moved();
    });
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const zoom = Math.min(Math.max(this.zoom * Math.exp(-event.deltaY / 600), 0.5), 100);
      // What is under the pointer stays there.
      const pointer = [event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2];
      this.shift = this.shift.map((shift, axis) => {
        const fixed = pointer[axis] / canvas.clientHeight;
        return fixed + ((shift - fixed) * zoom) / this.zoom;
      });
      this.zoom = zoom;
      moved();
    });
    canvas.addEventListener("dblclick", () => {
      this.face(this.axis);
      moved();
    });
  }

  /** Looks along an axis, or at a slant if it is -1. */
  face(axis) {
    this.axis = axis;
    Object.assign(this, along[axis] ?? slanted, { zoom: 1, shift: [0, 0] });
  }

  /**
   * For a picture of the box from `low` to `high`. `project` takes a place to [x, y, depth], all in pixels.
   * `scale` is in pixels for a unit of length, and the box's depths lie within `deepest` of 0.
   */
  lens(low, high, width, height) {
    const size = high.map((end, axis) => end - low[axis]);
    const spanAlong = (direction) => dot(direction.map(Math.abs), size);
    const [wide, tall] = basis(along[this.axis] ?? slanted).map(spanAlong);
    const scale = 0.94 * this.zoom * Math.min(width / wide, height / tall);
    const [right, up, away] = basis(this);
    const middle = [width / 2 + this.shift[0] * height, height / 2 + this.shift[1] * height];
    const project = (place) => {
      const from = [0, 1, 2].map((axis) => scale * (place[axis] - low[axis] - size[axis] / 2));
      return [middle[0] + dot(from, right), middle[1] - dot(from, up), dot(from, away)];
    };
    return { project, scale, deepest: (scale * spanAlong(away)) / 2 };
  }
}
