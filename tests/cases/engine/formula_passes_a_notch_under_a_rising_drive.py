"""A formula's variable runs through a fixed notch 10^-6 to 10^-3 wide, at which it must stop, if what
drives it is rising; the exit code is 0.

Promise: docs/cells.md: "A formula's ranges also show those that stay in one place, down to about 10^-11 of
the variable."
"""

from _lib import CONTROL
from _notch import must_stop

must_stop(f"speed * {'1' if CONTROL else 'time'} * lanes::abs(1 - level) / (k + lanes::abs(1 - level))")
