"""With an activation written as 1 / (1 + K / x), `integrate` takes the product below 0 once x has faded,
though no rate ever leads there.

Promise: docs/cells.md: "Error alone never takes a variable below 0"
"""

from _common import CONTROL, bug, gene, no_case, ok, run

result = run(
    gene(1.0, "signal / (HALF + signal)" if CONTROL else "1 / (1 + HALF / signal)", "HALF = 0.001"), 60
)
if result.code != 0:
    no_case(f"the run gave {result}")
least = min(result.observables["result"])
(bug if least < 0 else ok)(f"the least level of the protein is {least!r}")
