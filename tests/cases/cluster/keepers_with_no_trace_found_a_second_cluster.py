"""The keepers and the client lose their disks and their homes while the other machines are away; a `submit`
with unused files founds a second, empty cluster, which denies the first one's runs.

Class: wrong answer
Promise: P24, P32
"""

from _rig import main
from _wiped_keepers import submit_to_wiped_keepers

main(lambda folder: submit_to_wiped_keepers(folder, loses_home=True))
