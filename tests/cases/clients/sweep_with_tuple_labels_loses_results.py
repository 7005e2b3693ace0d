"""A sweep whose values are labelled by tuples, such as ("masks", 1), computes every run, and then crashes
with all results.

Class: hang or crash
Promise: P47 (raises BadInput or RunFailed); python/README.md: "A dict labels a parameter's values"
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    labels = ["masks 1", "masks 2"] if CONTROL else [("masks", 1), ("masks", 2)]
    try:
        runs = halosim.sweep(
            "epidemic",
            seeds=[1],
            steps=20,
            parameters={"infection": dict(zip(labels, [0.1, 0.2], strict=False))},
        )
    except halosim.BadInput as error:
        return f"it is refused: {error}"
    except (ValueError, TypeError) as error:
        raise Bug(f"the sweep ends with {type(error).__name__}: {error}") from None
    return f"the labels are {list(runs.infection.values)}"


main(case)
