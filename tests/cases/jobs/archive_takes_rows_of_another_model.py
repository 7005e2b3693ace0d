"""A chain's folder is renamed, and the chain is run again in the old place with a model that records other
values. `halo archive OLD/latest --out COPY` then gives COPY the first job's rows of the new model, with
exit 0, and `halo verify` calls it intact.

Class: wrong answer
Promise: P97; recording.md: rows export "to the same CSV, byte for byte" as the reference's
"""

from pathlib import Path

from _jobs import CONTROL, HERE, halo, held_by, main, need, paced, run_job, set_machines, table


def chain(model):
    for steps in (20, 40):
        run_job(*paced(0, model), f"--steps={steps}", "--save-every=10")


def case():
    set_machines(2)
    model, text = Path("model.cpp").absolute(), (HERE / "paced.cpp").read_text()
    model.write_text(text)
    chain(model)
    Path("results").rename("old")
    if not CONTROL:
        model.write_text(text.replace("{1.0F}", "{1000.0F}"))  # another unit; the cells do what they did
        chain(model)
    right = table("old/latest", "spikes")
    need(right and len(right) > 20, "the old chain has no rows")
    if (copy := halo("archive", "old/latest", "--out=copy", code=None)).code != 0:
        return f"BUG: a sound archive cannot be copied: {copy.last_words}"
    got = table("copy", "spikes") or []
    if got == right:
        return f"ok: the copy has the {len(right) - 1} rows of its source"
    foreign = [row for row in got if row not in right]
    return (
        f"BUG: {len(foreign)} of the copy's {len(got) - 1} rows are not its source's, such as {foreign[:1]}; "
        f"verify says {'intact' if held_by('copy') else 'damaged'}"
    )


main(case)
