"""A model computes with its own path, by `__builtin_FILE`, in a folder below one named include/halo.
Its copy in another such folder gets the first one's build, and so its result.

Class: wrong answer
Promise: compiling.md: a model whose code holds its own path "is compiled once for each folder"
Cause: every file with include/halo in its path was taken for a header of halo's, which only keeps paths.

In the control the folders are below one named include/other.
"""

import _lib
from _lib import CONTROL, FOLDER, bug, colony, ok, sound_reference

for name in ("a", "longer"):
    _lib.FOLDER = FOLDER / "include" / ("other" if CONTROL else "halo") / name
    _lib.FOLDER.mkdir(parents=True)
    source = colony(
        "constexpr auto letters = std::string_view(__builtin_FILE()).size(); self->value = letters;"
    )
    letters = sound_reference(source, 1, HALO_CACHE=str(FOLDER / "cache")).last("total") / 600
    if letters != len(str(source)):
        bug(f"the path has {len(str(source))} letters, and the model counts {letters}")
ok("each copy counts the letters of its own path")
