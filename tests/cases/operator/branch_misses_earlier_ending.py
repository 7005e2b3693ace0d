"""A branch whose new value puts the model's ending before its first step is accepted with no word, and
then never ends but at --steps.

Promise: CHANGELOG.md, 0.4.0: "A branch could miss a delayed treatment or an ending ... It is now asked";
archives.md: "If a change may be meant for earlier steps, halo refuses the branch"; P6 ("A run ends exactly
where the reference ends").
"""

from _rig import CONTROL, NotSetUp, compiled, events, halo, main


def case(folder):
    model = compiled(folder, "tumour")

    def done(reply):
        return next(event for event in events(reply.stdout) if event["event"] == "done")

    halo(
        "run",
        model,
        "--seed=1",
        "--steps=300",
        "--keep=100",
        "--set=follow_up=100",
        "--dir=origin",
        must=True,
    )
    value = f"--set=follow_up={80 if CONTROL else 20}"
    right = done(halo("reference", model, "--seed=1", "--steps=300", value, "--json", must=True))
    if (right["step"] > 100) != CONTROL:
        raise NotSetUp(f"the model ends at step {right['step']}")
    arm = halo("run", "--from=origin", "--from-step=100", value, "--steps=300", "--dir=arm", "--json")
    if arm.returncode == 2 and "--from-here" in arm.stderr and not CONTROL:
        return "ok", "the branch is asked about"
    if arm.returncode != 0:
        raise NotSetUp(arm.brief)
    warnings = [event["text"] for event in events(arm.stdout) if event["event"] == "warning"]
    if done(arm)["step"] == right["step"] or any("end" in text for text in warnings):
        return "ok", f"the branch ends at step {done(arm)['step']}, with the warnings {warnings}"
    return (
        f"the model ends this run at step {right['step']}; the branch from step 100 is not asked about, "
        f"has no warning, and is done at step {done(arm)['step']}"
    )


main(case)
