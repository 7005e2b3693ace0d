"""Under `ulimit -f`, as on many login nodes, `halo export` and `halo archive` die of SIGXFSZ with no word,
and leave their drafts.

Class: hang or crash
Promise: P30 ("no command dies of a signal"); docs/commands.md, "An `archive` that fails removes what it has
  written"
"""

from _limits import CONTROL, JUMPERS, ONE, halo, main


def case():
    halo("run", *JUMPERS, "--steps=4", *ONE, "--dir=run")
    limits = {} if CONTROL else {"FSIZE": 20000, "CORE": 0}
    codes = {
        words[0]: halo(*words, code=None, limits=limits).code
        for words in (
            ("export", "run", "--format=csv", "--out=cells.csv"),
            ("archive", "run", "--out=archive"),
        )
    }
    dead = {name: code for name, code in codes.items() if code not in (0, 1, 2)}
    return f"BUG: killed by a signal: {dead}" if dead else f"ok: exit codes {codes}"


main(case)
