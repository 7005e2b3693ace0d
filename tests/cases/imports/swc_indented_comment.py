"""read_swc refuses an SWC file in which a comment line begins with a space.

Class: broken promise
Promise: docs/import.md, "SWC": read_swc makes the linked agents of the neurite library
"""

from _common import CONTROL, bug, halosim, main, ok, write


def case():
    comment = ("" if CONTROL else " ") + "# traced by hand\n"
    soma, dendrite = " 1 1 0 0 0 3 -1\n", " 2 3 4 0 0 0.25 1\n"
    refusals = []
    for text in (comment + soma + dendrite, soma + comment + dendrite):
        try:
            somata, segments = halosim.read_swc(write("neuron.swc", text))
            assert (len(somata["id"]), len(segments["id"])) == (1, 2)
        except halosim.BadInput as error:
            refusals.append(str(error).strip())
    return bug("; ".join(refusals)) if refusals else ok("both files are read")


main(case)
