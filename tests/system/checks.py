"""The promises, as checks on what a client was told."""

from harness import reference


def joined(events, key):
    """The ledgers, or the series of each observable, of consecutive events as one."""
    if key == "ledger":
        return [row for event in events for row in event["ledger"]]
    series = {}
    for event in events:
        for name, values in event["observables"].items():
            series.setdefault(name, []).extend(values)
    return series


def check_equals_reference(scenario, *outcomes, save_every=0):
    """Checks the commands that together did a whole run: `run`, and perhaps some `resume`.

    Steps are saved in order, the ledger has every step once, and all results are the reference's.
    Digests are compared at the last step and at multiples of `save_every`.
    """
    expected = reference(scenario, save_every)
    states = expected.events("state")
    saved = [event for outcome in outcomes for event in outcome.events("saved")]

    steps = [event["step"] for event in saved]
    assert steps == sorted(set(steps))
    assert joined(saved, "ledger") == joined(states, "ledger")
    assert joined(saved, "observables") == joined(states, "observables")

    digests = {event["step"]: event["digest"] for event in saved}
    for state in states:
        assert digests.get(state["step"], state["digest"]) == state["digest"], f"step {state['step']}"
    assert steps[-1] == scenario.steps
    for key in ("step", "agents", "digest", "updates"):
        assert outcomes[-1].done[key] == expected.done[key], key
