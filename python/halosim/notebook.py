"""The %%halo cell of IPython and Jupyter."""

from __future__ import annotations

from typing import Any

from halosim.errors import BadInput
from halosim.models import Model


def load_ipython_extension(shell: Any) -> None:
    """`import halosim` calls this, and so does `%load_ext halosim`."""

    def halo(line: str, cell: str) -> None:
        """Compiles the cell as a model, and puts it in the variable that follows %%halo.

        Without a name there, the variable has the name that HALO_MODEL gives.
        """
        if line.strip() and not line.strip().isidentifier():
            raise BadInput(f"%%halo takes only the name of a variable, not {line.strip()!r}")
        model = Model("\n" + cell)  # line 1 is %%halo
        # Before it is compiled: if that fails, later cells must not go on with the model as it was.
        shell.user_ns[line.strip() or model.name] = model
        print(model.describe())

    shell.register_magic_function(halo, "cell")
