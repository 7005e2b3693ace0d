"""A job on two machines loses the second; it neither goes on nor ends, and idles away its allocation,
although a job on one machine runs.

Class: broken promise
Promise: P48 (survives the loss of a machine); cluster.md: "Another machine is lost ... Goes on"
"""

import signal

from _jobs import (
    CONTROL,
    held_by,
    latest,
    main,
    need,
    paced,
    reference,
    send,
    set_machines,
    start_job,
    wait_for,
)


def case():
    last = set_machines(3 if CONTROL else 2)[-1]
    job = start_job(*paced(20), "--steps=600", "--save-every=50")
    wait_for("an archive", latest)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        send(number, "job-node", "node", "etcd", machines=[last])
    need(job.told() < 600, "the run was over too soon")
    if not job.ends(150):
        return (
            f"BUG: 150 s after the loss the job stands at step {job.told()} of 600, and has not ended: "
            f"{job.last_words}"
        )
    if job.code == 0 and held_by("results/latest") == reference(*paced(0), "--steps=600"):
        return "ok: the run has finished"
    if not CONTROL and latest() >= job.told():  # P10 forbids going on with one machine
        return f"ok: the job has archived step {latest()}, the last that it told, and ended with {job.code}"
    return f"BUG: the job ended with {job.code} at step {latest()}: {job.last_words}"


main(case)
