"""What a record says about the runs, arranged for the checks."""

from collections import defaultdict
from dataclasses import dataclass

from record import Call


@dataclass
class Claim:
    """The cluster said that this step of this run is saved, and has this digest."""

    call: Call
    time: float
    run: str
    source: str  # an event's name, or "status"
    step: int
    agents: int
    digest: str


class History:
    def __init__(self, record):
        self.record = record
        self.reference = defaultdict(dict)  # model -> step -> its `state` event
        for call in record.calls_of("reference"):
            self.reference[call.run] = {event["step"]: event for event in call.events("state")}
        self.watches = record.calls_of("watch")
        self.saves = [(call, event) for call in self.watches for event in call.events("saved")]
        self.statuses = [
            (call, *call.lines[0]) for call in record.calls_of("status") if call.code == 0 and call.lines
        ]
        self.claims = defaultdict(list)  # run -> claims
        for claim in self._claims():
            self.claims[claim.run].append(claim)

    def _claims(self):
        for call in self.record.calls_of("watch", "stop", "verify"):
            for time, event in call.lines:
                if event.get("event") in ("saved", "done", "stopped") or event.get("intact"):
                    yield Claim(
                        call, time, call.run, event["event"], event["step"], event["agents"], event["digest"]
                    )
        for call, time, status in self.statuses:
            for run in status["runs"]:
                if (name := run["definition"]["name"]) in self.record.runs:
                    yield Claim(
                        call,
                        time,
                        name,
                        "status",
                        int(run.get("saved_step", 0)),
                        int(run["agents"]),
                        run["digest"],
                    )

    def all_claims(self):
        return [claim for claims in self.claims.values() for claim in claims]

    def truth(self, run, step):
        """The reference's `state` event, or {} for a step that it never reached."""
        return self.reference[self.record.runs[run]["model"]].get(step, {})

    def saved_before(self, run, time):
        """The latest step that anybody had been told was saved."""
        return max((claim.step for claim in self.claims[run] if claim.time < time), default=0)

    def first_heard(self, run, step):
        """When anybody was first told that this step, or a later one, was saved."""
        return min((claim.time for claim in self.claims[run] if claim.step >= step), default=float("inf"))

    def met_no_fault(self, call):
        """Whether the fault driver knew the cluster to be whole for all the time that the call took."""
        entries = self.record.entries
        whole = [entry["t"] for entry in entries["whole"] if entry["t"] < call.started]
        return bool(whole) and not any(whole[-1] < fault["t"] < call.ended for fault in entries["fault"])

    def announced(self, run):
        return sorted({event["step"] for call, event in self.saves if call.run == run})


def rows(event):
    """Each row of a `saved` or `state` event's ledger, with that step's observables."""
    for index, row in enumerate(event.get("ledger", [])):
        yield row, {name: values[index : index + 1] for name, values in event["observables"].items()}
