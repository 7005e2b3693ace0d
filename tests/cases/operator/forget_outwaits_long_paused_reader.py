"""An export is paused, and the nodes are restarted in turn. `halo forget` waits 90 s for it, and then
deletes the run, so an export that is woken later fails.

Class: broken promise
Promise: commands.md: `halo forget` waits for a reader, even if that is paused
Cause: no node can tell such a reader from one that has ended, for which `forget` must not wait for ever.
"""

from _rig import main
from forget_deletes_under_paused_reader import case

main(lambda folder: case(folder, paused_seconds=150))
