"""A job is killed and leaves two periodic archives; a byte of the later one is damaged. The next job deletes
the earlier, sound archive before it has read `latest`, and is then refused (exit 2): no sound archive is
left.

Class: lost data
Promise: P78 ("loses only the steps since its last periodic archive"), P26 ("a refused command changes
  nothing"), P45
"""

import shutil
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    archives,
    cut_power,
    held_by,
    latest,
    main,
    need,
    run_job,
    start_job,
    wait_for,
)


def case():
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", "--archive-every=6")
    wait_for("two archives", lambda: job.errors.count("Archived step") == 2)
    cut_power()
    for data in Path("scratch").iterdir():  # as a site does after a job
        shutil.rmtree(data)
    need(len(archives()) == 2 and latest() == archives()[1], f"archives {archives()}")
    earlier, later = archives()
    need(held_by(f"results/step-{earlier}"), "the earlier archive is not sound")
    if not CONTROL:
        shard = sorted(Path("results/latest").glob(f"vault/*/{later}-*.piece"))[0]
        data = bytearray(shard.read_bytes())
        data[len(data) // 3] ^= 0x10
        shard.write_bytes(data)
    second = run_job(*JUMPERS, f"--steps={later + 20}", code=None)
    sound = [path.name for path in Path("results").glob("step-*") if held_by(path)]
    if sound:
        return f"ok: the job ended with {second.code}, and these archives are sound: {sound}"
    return (
        f"BUG: the job ended with {second.code}, and has deleted step-{earlier}, the only sound "
        f"archive: {second.last_words}"
    )


main(case)
