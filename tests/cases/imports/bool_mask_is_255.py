"""A black-and-white PNG that Pillow reads as a bool array is given as an image, and the model sees 255 for
True.

Class: wrong answer
Promise: P89, and docs/tables.md: "an array's type" does not count; its example tests `tissue.at(at) == 1`
"""

import numpy as np
from _common import CONTROL, PROBE, bug, imported, main, ok, write


def case():
    white = np.zeros((12, 12), np.uint8)
    white[:6] = 255
    try:
        from PIL import Image

        Image.fromarray(white).convert("1").save("mask.png")
        mask = np.array(Image.open("mask.png"))
    except ImportError:
        mask = white.view(bool)  # the same bytes
    assert mask.dtype == bool and mask.view(np.uint8).max() == 255 and mask.astype(int).max() == 1
    np.save("mask.npy", mask.astype(np.uint8) if CONTROL else mask)
    probes = write("probes.csv", "x,y,z\n1,1,1\n10,1,1\n")
    seen = list(imported(PROBE, probes, "--set=tissue=@mask.npy", steps=1).seen)
    return (
        ok("True is 1") if seen == [1, 0] else bug(f"the model reads {seen} where the mask is [True, False]")
    )


main(case)
