#!/usr/bin/env python3
"""Draws a few neurons of a run of `network` from the side, and counts the connections of all.

models/network/draw.py runs/network network.png
"""

import sys

import numpy as np
from matplotlib.collections import LineCollection
from matplotlib.figure import Figure

import halosim

AXON = 2
LONGEST_LINK = 7.5
SHOWN = 5  # neurons of each layer


def draw_neurons(axes, neurons, segments, synapses) -> None:
    middle = neurons["position"][:, 0].mean()
    central = np.argsort(np.abs(neurons["position"][:, 0] - middle) // 25, kind="stable")
    shown = np.concatenate([central[neurons["upper"][central] == upper][:SHOWN] for upper in (0, 1)])
    far = segments["position"]
    everything = {name: np.concatenate([segments[name], neurons[name]]) for name in ("id", "position")}
    near = everything["position"][halosim.rows_of(segments["segment.parent"], everything)]
    chosen = np.isin(halosim.rows_of(segments["segment.neuron"], neurons), shown)
    chosen &= np.abs(far - near)[:, 0] < LONGEST_LINK  # not across the periodic wall
    lines = np.stack([near, far], 1)[chosen][:, :, [0, 2]]
    colours = np.where(segments["segment.type"][chosen] == AXON, "tab:orange", "tab:blue")
    axes.add_collection(LineCollection(lines, colors=colours, lw=1.3 * segments["segment.diameter"][chosen]))
    axes.scatter(*neurons["position"][:, [0, 2]].T, s=40, color="0.9", zorder=0)
    axes.scatter(*neurons["position"][shown][:, [0, 2]].T, s=40, color="tab:blue", zorder=3)
    made = np.isin(halosim.rows_of(synapses["pre"], neurons), shown)
    axes.scatter(*synapses["position"][made][:, [0, 2]].T, s=4, color="black", zorder=4)
    axes.set(aspect="equal", xlabel="µm", title="Ten neurons, and their axons' synapses")


def draw(folder: str, picture: str) -> None:
    run = halosim.open_run(folder)
    neurons, segments, synapses = (run.arrays(kind) for kind in ("Neuron", "Neurite", "Synapse"))
    figure = Figure((10, 5), layout="constrained")
    side, counts = figure.subplots(1, 2)
    draw_neurons(side, neurons, segments, synapses)
    post = halosim.rows_of(synapses["post"], neurons)
    received = np.bincount(post, minlength=len(neurons["id"]))
    layers = [received[neurons["upper"] == upper] for upper in (0, 1)]
    counts.hist(layers, 20, label=["lower layer", "upper layer"], color=["0.6", "tab:blue"])
    counts.set(xlabel="synapses received", ylabel="neurons", title=f"{len(post):,} synapses")
    counts.legend()
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    draw(*sys.argv[1:])
