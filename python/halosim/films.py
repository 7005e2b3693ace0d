"""Animations. Matplotlib draws the axes once, and each frame's agents are rasterised over them."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from typing_extensions import Unpack

from halosim.errors import BadInput
from halosim.frames import Frame
from halosim.options import PathLike
from halosim.pictures import Painter
from halosim.raster import rasterise
from halosim.shapes import Shapes, Style, check_style, project

DOTS_PER_INCH = 90
SUBPIXELS = 2  # along each side of a pixel, for smooth edges
THREADS = min(4, os.cpu_count() or 1)  # more only wait for the interpreter: journal/bars-of-a-study.md


def in_threads(function: Any, items: Iterable[Any]) -> Iterator[Any]:
    """Like `map`. It takes only a few items ahead."""
    with ThreadPoolExecutor(THREADS) as pool:
        ahead = []
        for item in items:
            ahead.append(pool.submit(function, item))
            if len(ahead) > THREADS:
                yield ahead.pop(0).result()
        yield from (future.result() for future in ahead)


class Animation:
    """A notebook shows it with a slider."""

    def __init__(self, painter: Painter, fps: float) -> None:
        self._painter, self._fps = painter, fps

    def __len__(self) -> int:
        return len(self._painter.frames)

    def _images(self, with_palette: bool) -> Iterator[Any]:
        from matplotlib.backends.backend_agg import FigureCanvasAgg
        from matplotlib.figure import Figure
        from PIL import Image

        painter = self._painter
        figure: Any = Figure(painter.figure_size(), dpi=DOTS_PER_INCH, layout="constrained")
        canvas: Any = FigureCanvasAgg(figure)
        axes = figure.add_subplot()
        painter.prepare(axes)
        changing = [*axes.images, *axes.spines.values(), axes.title]
        painter.label(axes, painter.frames[0])
        for artist in changing:
            artist.set_animated(True)
        canvas.draw()
        empty = canvas.copy_from_bbox(figure.bbox)
        left, bottom, right, top = (round(side) for side in axes.bbox.extents)
        corner = left, canvas.get_width_height()[1] - top
        shape = SUBPIXELS * max(top - bottom, 1), SUBPIXELS * max(right - left, 1)
        (x_low, x_high), (y_low, y_high) = painter.limits
        scale = np.array([shape[1] / (x_high - x_low), shape[0] / (y_low - y_high)])

        def backgrounds() -> Iterator[tuple[Shapes, Any]]:
            for shapes in painter.frames:
                canvas.restore_region(empty)
                painter.label(axes, shapes)
                for artist in changing:
                    axes.draw_artist(artist)
                yield shapes, Image.fromarray(np.asarray(canvas.buffer_rgba())).convert("RGB")

        def with_agents(frame: tuple[Shapes, Any]) -> Any:
            shapes, image = frame
            look = painter.look_of(shapes)
            starts, ends = ((points - [x_low, y_high]) * scale for points in (shapes.starts, shapes.ends))
            rims = look.rims * (SUBPIXELS * DOTS_PER_INCH / 72)
            pixels = rasterise(shape, starts, ends, (look.diameters * scale[0] + rims) / 2, rims)
            colors = np.zeros((len(ends) + 1, 2, 4), np.uint8)
            colors[1:, 0, :3], colors[1:, 1, :3], colors[1:, :, 3] = 255 * look.faces, 255 * look.edges, 255
            layer = colors.view(np.uint32).ravel().take(pixels).view(np.uint8).reshape(*shape, 4)
            agents = Image.fromarray(layer).reduce(SUBPIXELS)
            image.paste(agents, corner, agents)
            return image.quantize(method=Image.FASTOCTREE) if with_palette else image

        return in_threads(with_agents, backgrounds())

    def _film(self) -> Any:
        from matplotlib.animation import FuncAnimation
        from matplotlib.figure import Figure

        images = list(self._images(with_palette=False))
        figure = Figure([(side + 0.5) / DOTS_PER_INCH for side in images[0].size], dpi=DOTS_PER_INCH)
        return FuncAnimation(figure, figure.figimage(images[0]).set_data, images, interval=1000 / self._fps)

    def save(self, out: PathLike) -> None:
        """Writes a .gif, a .html page with a slider or, where ffmpeg is installed, a film such as .mp4."""
        from matplotlib.animation import writers

        path = os.fspath(out)
        if path.endswith(".html"):
            with open(path, "w") as page:
                page.write(self._repr_html_())
        elif path.endswith(".gif"):
            first, *rest = self._images(with_palette=True)
            first.save(
                path, save_all=True, append_images=rest, duration=1000 / self._fps, loop=0, optimize=False
            )
        elif writers.is_available("ffmpeg"):
            self._film().save(path, writer="ffmpeg")
        else:
            raise BadInput(f"{path} needs ffmpeg, which is not installed; save a .gif or a .html")

    def _repr_html_(self) -> str:
        import matplotlib as mpl

        with mpl.rc_context({"animation.embed_limit": 1024}):  # or else it leaves out the later frames
            return str(self._film().to_jshtml())


def animation(
    frames: Iterable[Frame], out: PathLike | None = None, *, fps: float = 8, **style: Unpack[Style]
) -> Animation:
    """Draws frames in turn, and saves that as `out` if it is given. See Style and Animation.save."""
    check_style(style)
    projected = list(in_threads(lambda frame: project(frame, style), frames))
    if not projected:
        raise BadInput("there are no frames to animate")
    film = Animation(Painter(projected, style), fps)
    if out is not None:
        film.save(out)
    return film
