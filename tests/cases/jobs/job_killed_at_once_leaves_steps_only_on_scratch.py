"""All processes of a job are killed in one moment; the next job has other machines, and goes back behind
steps that were confirmed.

Class: lost data
Promise: P11
"""

from _jobs import CONTROL, add_tool, cut_power, goes_on_from, main, start_job_to_kill


def case():
    _, told = start_job_to_kill()
    cut_power()
    if not CONTROL:
        add_tool("scontrol", "seq -f 127.0.0.%g 5 7")
    return goes_on_from(told)


main(case)
