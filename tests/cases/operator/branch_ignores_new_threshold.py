"""A branch with another threshold for a therapy that has begun is accepted with no word, and ends with the
very bits of its control.

Promise: archives.md: "If a change may be meant for earlier steps, halo refuses the branch", and a
parameter passes only if "the model with the new value arrives at the origin's state". CHANGELOG.md: a
branch is asked "if its change would have met the condition before the branch". (archives.md lets
thresholds change while a condition stays met. That says what the branch does once its user has been
asked.)
"""

from _rig import CONTROL, NotSetUp, compiled, events, halo, main


def case(folder):
    model = compiled(folder, "tumour")

    def done(reply):
        return next(event for event in events(reply.stdout) if event["event"] == "done")

    halo("run", model, "--seed=1", "--steps=100", "--keep=20", "--dir=origin", must=True)
    control = done(halo("reference", model, "--seed=1", "--steps=200", "--json", must=True))
    missed = []
    for threshold in (400, 100000) if CONTROL else (120, 400, 100000):
        value = f"--set=threshold={threshold}"
        right = done(halo("reference", model, "--seed=1", "--steps=200", value, "--json", must=True))
        arm = halo(
            "run",
            "--from=origin",
            "--from-step",
            20 if CONTROL else 100,
            value,
            "--steps=200",
            f"--dir=arm-{threshold}",
            "--json",
        )
        if arm.returncode == 2 and "--from-here" in arm.stderr and not CONTROL:
            continue
        if arm.returncode != 0 or right["digest"] == control["digest"]:
            raise NotSetUp(arm.brief)
        if done(arm)["digest"] != right["digest"]:
            like = "its control's digest" if done(arm)["digest"] == control["digest"] else "another digest"
            missed.append(
                f"threshold={threshold} gives {done(arm)['agents']} cells and {like}, where the "
                f"model gives {right['agents']}"
            )
    return (
        "not asked, and exit 0: " + "; ".join(missed)
        if missed
        else ("ok", "each branch is asked about, or is the model's own run")
    )


main(case)
