"""The second job of a chain is killed, and its last step is fetched with the commands of RESCUE.txt; that
archive, and every later one of the chain, silently lacks the rows that the first job recorded.

Class: lost data
Promise: P97; recording.md: "`latest` is all you need to keep"
"""

from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    cut_power,
    halo,
    held_by,
    latest,
    main,
    need,
    rescue,
    run_job,
    start_job,
    table,
    wait_for,
)


def case():
    record = ("--frames=every=10,sample=0.05", "--save-every=20", "--archive-every=1000")
    if not CONTROL:
        run_job(*JUMPERS, "--steps=40", *record)
    job = start_job(*JUMPERS, ENDLESS, *record)
    wait_for("a save after an archive", lambda: "Archived step" in job.errors and job.told() > latest())
    cut_power()
    (note,) = Path("results").glob("job-*/RESCUE.txt")
    client = rescue(note, "rescued")
    need(client.code == 0, client.last_words)
    if Path("rescued/archive.record").exists():
        step = held_by("rescued")[0]
        Path("rescued").rename(f"results/step-{step}")
        Path("results/latest").unlink()
        Path("results/latest").symlink_to(f"step-{step}")
    last = latest() + 20
    run_job(f"--steps={last}")
    halo("reference", *JUMPERS, f"--steps={last}", record[0], "--record-to=reference")
    got, right = table("results/latest", "frames"), table("reference", "frames")
    if got == right:
        return f"ok: all {len(right) - 1} rows"
    return (
        f"BUG: after a rescue and one more job, `latest` has {got and len(got) - 1} of {len(right) - 1} rows"
    )


main(case)
