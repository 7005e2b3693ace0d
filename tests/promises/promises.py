"""One check for each promise that a record can show broken. Each yields its violations, in words.

docs/promises.md lists them beside the promises.
"""

import re
from collections import defaultdict

import parade
from history import rows

CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


@check
def same_bits(history):
    for claim in history.all_claims():
        truth = history.truth(claim.run, claim.step)
        if claim.step and (claim.digest, claim.agents) != (truth.get("digest"), truth.get("agents")):
            yield f"{claim.call}: step {claim.step} of {claim.run} is {claim.digest}, unlike the reference"


@check
def same_ledger_and_observables(history):
    for call, event in history.saves:
        for row in rows(event):
            if [row] != (truth := list(rows(history.truth(call.run, row[0]["step"])))):
                yield f"{call}: {row}, but the reference has {truth}"


@check
def known_answer(history):
    sides = {
        name: run["settings"]["side"] for name, run in history.record.runs.items() if run["model"] == "parade"
    }
    for call, event in history.saves:
        for row, observed in rows(event) if call.run in sides else ():
            ledger, observables = parade.row(sides[call.run], row["step"])
            if (row, observed) != (ledger, {name: [value] for name, value in observables.items()}):
                yield f"{call}: {row} {observed}, but the closed form has {ledger} {observables}"
    for export in history.record.entries["export"]:
        side = sides.get(export["run"])
        if side and export["fingerprint"] != parade.fingerprint(parade.state(side, export["step"])):
            yield f"the export of step {export['step']} of {export['run']} is not the closed form"


@check
def agents_are_conserved(history):
    for call in history.watches:
        before = None
        for event in call.events("saved"):
            for row in event["ledger"]:
                if before is not None and row["agents"] != before + row["births"] - row["deaths"]:
                    yield f"{call}: {row} follows {before} agents"
                before = row["agents"]
            if event["agents"] != before:
                yield f"{call}: step {event['step']} has {event['agents']} agents, and its ledger {before}"


@check
def exports_are_whole(history):
    for export in history.record.entries["export"]:
        agents = history.truth(export["run"], export["step"]).get("agents")
        if not export["agents"] == export["ids"] == agents:
            yield f"{export}, but the step has {agents} agents"


@check
def two_machines(history):
    for call, event in history.saves:
        if min(event["copies"], event["machines"]) < 2:
            yield f"{call}: step {event['step']} has {event['copies']} copies on {event['machines']} machines"


@check
def verify_notices_a_missing_copy(history):
    for call in history.record.calls_of("verify"):
        for event in call.events("verified"):
            if call.code == 0 and (event["copies"] < 2 or event["problems"] or not event["intact"]):
                yield f"{call}: exit code 0 with {event}"


@check
def a_whole_cluster_can_read_its_saves(history):
    for call in history.record.calls_of("verify", "export"):
        is_lost = "no sound copy" in call.stderr or not all(
            event["intact"] for event in call.events("verified")
        )
        if is_lost and history.met_no_fault(call):
            yield f"{call}: with no fault, {call.stderr}"


@check
def announced_steps_are_on_two_disks(history):
    """After a power cut, the shards that two disks have must make up the announced step, or a later one."""
    for found in history.record.entries["disks"]:
        step = history.saved_before(found["run"], found["t"])
        whole = [
            save["step"]
            for save in found["saves"]
            if save["agents"] == save["ids"] == history.truth(found["run"], save["step"]).get("agents")
        ]
        if step > max(whole, default=0):
            yield f"step {step} of {found['run']} was announced, but the disks had {found}"


@check
def in_order_without_gap_or_repeat(history):
    """Every watcher, wherever it starts, sees a stretch of one sequence, and the ledger fills the gaps."""
    sequences = {run: history.announced(run) for run in history.record.runs}
    for call in history.watches:
        sequence, start = sequences[call.run], int(call.option("--from", 0))
        due = [step for step in sequence if step >= start]
        seen = [event["step"] for event in call.events("saved")]
        ends = [event["step"] for event in call.events("done", "stopped")]
        owed = [step for step in due if step <= ends[0]] if ends else due[: len(seen)]
        if seen != owed:
            yield f"{call}: saw {seen}, and not {owed}"
        for event in call.events("saved"):
            previous = max((step for step in sequence if step < event["step"]), default=0)
            if [row["step"] for row in event["ledger"]] != list(range(previous + 1, event["step"] + 1)):
                yield f"{call}: the ledger of step {event['step']} does not run on from step {previous}"


@check
def history_is_told_as_before(history):
    """Also what the reference cannot know: each step's copies and machines, and the recoveries between."""
    told = {}
    for call, event in history.saves:
        if event != (first := told.setdefault((call.run, event["step"]), event)):
            changed = [key for key in first | event if first.get(key) != event.get(key)]
            yield f"{call}: step {event['step']} differs in {changed} from what another was told"
    tellings = defaultdict(list)
    for call in history.watches:
        if call.option("--from") is None:
            events = call.events("saved", "recovery")
            tellings[call.run, "watch"].append([e["step"] if e["event"] == "saved" else e for e in events])
    for export in history.record.entries["observables"]:
        tellings[export["run"], "export"].append(export["rows"])
    for (run, verb), stories in tellings.items():
        longest = max(stories, key=len)
        for story in stories:
            if differences := [pair for pair in zip(story, longest, strict=False) if pair[0] != pair[1]]:
                yield f"{run}: one {verb} has {differences[0][0]} where another has {differences[0][1]}"


@check
def lost_history_is_waited_for(history):
    for call in history.record.calls_of("watch", "export", "archive"):
        if call.code and re.search(r"no sound copy.*-[1-9]\d*-\w+\.blob", call.stderr):
            yield f"{call}: gave up, saying {call.stderr}"


@check
def every_due_step_is_announced(history):
    for name, run in history.record.runs.items():
        announced = history.announced(name)
        due = set(range(run["save_every"], max(announced, default=0), run["save_every"]))
        if finished(history, name):
            due |= {claim.step for claim in history.claims[name] if claim.source in ("stopped", "status")} - {
                0
            }
        if missing := due - set(announced):
            yield f"steps {sorted(missing)} of {name} were never announced"


@check
def progress_carries_no_results(history):
    for call in history.watches:
        for event in call.events("progress"):
            if set(event) != {"event", "step"}:
                yield f"{call}: {event}"


@check
def no_answer_is_stale(history):
    """Whoever asks any node after a step was announced is told of that step or a later one."""
    for claim in history.all_claims():
        if claim.source in ("status", "stopped", "done"):
            known = history.saved_before(claim.run, claim.call.started)
            if claim.step < known:
                yield f"{claim.call}: {claim.run} is at step {claim.step}, but {known} had been announced"


@check
def rollbacks_stop_at_the_last_saved_step(history):
    """Only the loss of two nodes may take a run further back, so this needs a fault driver's entries."""
    entries = history.record.entries
    for run, saved, recovery in deep_rollbacks(history) if entries["fault"] else ():
        since, until = history.first_heard(run, saved), history.first_heard(run, saved + 1)
        whole = max((entry["t"] for entry in entries["whole"] if entry["t"] < since), default=0)
        if not any(fault["victims"] > 1 and whole < fault["t"] < until for fault in entries["fault"]):
            yield f"{run}: {recovery}, after step {saved} was announced at {since:.1f} s"


def deep_rollbacks(history):
    """From the histories that are read at the end, since `--from` leaves out rollbacks to before its step."""
    for call in history.watches:
        saved = 0
        for event in call.events("saved", "recovery") if call.client == "auditor" else ():
            if event["event"] == "saved":
                saved = event["step"]
            elif event["from_step"] < saved:
                yield call.run, saved, event


@check
def a_submitted_run_exists_once(history):
    numbers, confirmed = defaultdict(set), {}
    for call in history.record.calls_of("submit", "resume"):
        for time, event in call.lines:
            numbers[call.run].add(event.get("run"))
            confirmed[call.run] = min(time, confirmed.get(call.run, time))
    yield from (f"{name} was given the numbers {given}" for name, given in numbers.items() if len(given) > 1)
    forgotten = {call.run: call.started for call in history.record.calls_of("forget")}
    for call, time, status in history.statuses:
        listed = [run["definition"]["name"] for run in status["runs"]]
        for name, since in confirmed.items():
            if since < call.started and time < forgotten.get(name, float("inf")) and listed.count(name) != 1:
                yield f"{call}: lists {name} {listed.count(name)} times"


@check
def kept_steps_stay(history):
    for call in history.record.calls_of("verify"):
        if call.client == "auditor" and call.code == 0:
            due = {history.record.runs[call.run][which] for which in ("keep", "steps")}
            found = {event["step"] for event in call.events("verified") if event["intact"]}
            if found != due:
                yield f"{call}: holds steps {sorted(found)}, and not {sorted(due)}"


@check
def strangers_get_nothing(history):
    for call in history.record.strangers:
        if call.code == 0 or call.lines:
            yield f"{call} was answered"
    for call, _, status in history.statuses:
        if any(run["definition"]["name"] == "intrusion" for run in status["runs"]):
            yield f"{call}: lists the stranger's run"
    knocks = history.record.entries["knock"]
    yield from (f"{knock}" for knock in knocks if knock["admitted"] and knock["key"] != "right")
    if knocks and not any(knock["admitted"] for knock in knocks if knock["door"] == "node"):
        yield "no node admitted a knock even with the right key, so the knocks prove nothing"


@check
def only_the_operator_stops_a_run(history):
    stops = history.record.calls_of("stop")
    for claim in history.all_claims():
        if claim.source == "stopped" and not any(
            s.run == claim.run and s.started < claim.time for s in stops
        ):
            yield f"{claim.call}: the run stopped, and nobody with the key had asked"


@check
def commands_keep_their_interface(history):
    for call in history.record.calls + history.record.strangers:
        if call.code not in (None, 0, 1, 2) or (call.code and not call.stderr):
            yield f"{call}: exit code {call.code}, saying {call.stderr!r}"
        if "--json" in call.argv and any("text" in event for _, event in call.lines):
            yield f"{call}: printed a line that is not JSON"
        if call.verb == "watch" and call.code is not None and (call.code == 0) != bool(call.events("done")):
            yield f"{call}: exit code {call.code} with {len(call.events('done'))} `done` events"
    for call in history.watches:
        for event in call.events("done"):
            updates = sum(
                history.truth(call.run, step).get("agents", 0) for step in range(1, event["step"] + 1)
            )
            if event["updates"] != updates:
                yield f"{call}: {event['updates']} updates, and not {updates}"


@check
def no_node_ends_by_itself(history):
    for crash in history.record.entries["crash"]:
        yield f"by {crash['t']:.0f} s the node of {crash['machine']} had ended with {crash['code']}"


@check
def every_run_finishes(history):
    entries = history.record.entries
    yield from (
        f"waited in vain until {stall['t']:.0f} s for {stall['waited_for']}" for stall in entries["stall"]
    )
    yield from (f"{name} did not finish" for name in history.record.runs if not finished(history, name))
    if not entries["end"] or not history.record.runs:
        yield "the record is not complete"


def finished(history, name):
    last = history.record.runs[name]["steps"]
    return any(claim.source == "done" and claim.step == last for claim in history.claims[name])
