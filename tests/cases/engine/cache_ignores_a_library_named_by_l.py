"""$HALO_CXX links a static library with `-L. -lrates`. After that library is built anew, halo runs the old
one from its cache, with exit code 0.

Promise: P9 (what has changed is compiled again); CHANGELOG.md, 0.5.0: the cache no longer gives "a stale
build after an edit of a file that `HALO_CXX` names". Cause: checksums_of_files_in, in compile.cpp, finds
only words that are a file's path, and so misses `-l`, `-Wl,FILE` and a path with a space.
"""

import subprocess

from _lib import CONTROL, FOLDER, bug, colony, no_case, ok, reference

source = colony("self->value += rate();", before='extern "C" double rate();')
library = f"{FOLDER}/librates.a" if CONTROL else f"-L{FOLDER} -lrates"
compiler = f"g++ -Wl,--whole-archive {library} -Wl,--no-whole-archive"
totals = []
for rate in (1, 2):
    (FOLDER / "rates.c").write_text(f"double rate(void) {{ return {rate}; }}\n")
    subprocess.run("gcc -fPIC -c rates.c && ar rcs librates.a rates.o", shell=True, check=True, cwd=FOLDER)
    result = reference(source, 1, HALO_CXX=compiler)
    if result.code != 0:
        no_case(str(result))
    totals.append(result.last("total"))
(ok if totals[1] == 2 * totals[0] else bug)(
    f"the total is {totals[0]} with rate 1, and {totals[1]} with rate 2"
)
