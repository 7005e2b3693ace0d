"""Strikes a cluster with episodes of faults, all within what docs/faults.md says is survived.

An episode starts with a whole cluster. It harms the data of at most one disk, and ends by mending every
machine and waiting until all are members again, steps are being saved, and every copy is sound. Where the
documents say that the run goes on *during* a fault, that is waited for too. The seed decides the faults and
their victims, but not how the processes are scheduled.
"""

import signal
import time

import faults
import shards
from clients import Stalled, has_two_copies
from lookout import Lookout, wait_until

AIM_S = 12  # a moment that does not come in this time is given up
AIMS = ["any time", "an event", "a save", "a hand-over", "a submit or resume"]
STEPS_THAT_SHOW_PROGRESS = 3  # saved ones; the first may have been on its way before the fault


class Driver:
    def __init__(self, machines, recorder, random):
        self.machines, self.recorder, self.random = machines, recorder, random
        self.caller, self.patience_s = recorder.caller, recorder.patience_s
        self.lookout = Lookout(self.caller)
        self.struck = 0
        self._decks = {}

    def strike(self, count):
        self.caller.writer.add("whole")
        self.await_health()
        while self.struck < count:
            for machine in self.machines:
                if not machine.disk.backup.exists() or self.random.random() < 0.3:
                    self.back_up(machine)
            self.draw(*self.episodes())()
            self.mend()
            self.await_health()

    def episodes(self):
        twice = [self.one, self.one, self.several, self.blackout, self.stutter]
        return [*twice, *twice, self.split, self.outvote]

    def draw(self, *choices):
        """As from a shuffled deck, so that a short campaign meets many of them."""
        if not self._decks.get(choices):
            self._decks[choices] = self.random.sample(choices, len(choices))
        return self._decks[choices].pop()

    def one(self):
        fault = self.draw(*faults.KEEPING_DATA, *faults.LOSING_DATA)
        # A broken link has two ends, and so may lost packets.
        victims = 2 if fault in (faults.break_one_link, faults.lose_packets) else 1
        victim = self.hit(fault, self.draw(*AIMS), victims)
        if fault is faults.lose_packets or self.random.random() < 0.3:
            time.sleep(self.random.uniform(0, 6))
        else:
            self.await_progress(f"during {fault.__name__} of {victim.name}")

    def stutter(self):
        """Too short for the node to be dropped, so that what was late still arrives, in the same epoch."""
        self.hit(self.draw(faults.pause, faults.cut_off), "an event", 1)
        time.sleep(self.random.uniform(0.7, 2))

    def several(self):
        chosen = [self.draw(*faults.KEEPING_DATA) for _ in range(self.random.choice([2, 2, 3]))]
        chosen.insert(self.random.randrange(len(chosen)), self.draw(*faults.LOSING_DATA))
        for index, fault in enumerate(chosen):
            aims = AIMS if index == 0 else ["the same moment", "a recovery", "any time"]
            self.hit(fault, self.draw(*aims), len(chosen))
        time.sleep(self.random.uniform(0, 5))

    def split(self):
        minority = self.random.sample(self.machines, 2)
        majority = [machine for machine in self.machines if machine not in minority]
        self.note("split_in_two", self.aim(self.draw(*AIMS), minority[0]), minority, 2)
        for machine in minority:
            faults.cut_off(machine, majority, self.random)
        if self.draw(True, False):
            self.insist(self.goes_on_or_is_idle, "the majority to recompute what only the minority has")
        else:
            time.sleep(self.random.uniform(4, 12))

    def goes_on_or_is_idle(self):
        """An idle cluster may stay so: the recorder waits to read back a run that has ended."""
        goes_on = self.lookout.wait_for("saved", AIM_S, STEPS_THAT_SHOW_PROGRESS)
        return goes_on or all(run["phase"] != "RUN_ACTIVE" for run in self.lookout.status["runs"])

    def blackout(self):
        """A power cut everywhere. The disks are read, and then one machine may fare worse than the others."""
        victim = self.random.choice(self.machines)
        worse = self.draw("", "old_disk", "empty_disk", "damaged_disk", "stays_away", "drained")
        if worse == "drained":
            self.drain(victim)
        self.cut_power_everywhere(self.aim(self.draw(*AIMS[1:3]), victim))
        self.read_disks([machine for machine in self.machines if worse != "drained" or machine is not victim])
        if worse == "stays_away":
            self.note(worse, "a power cut", [victim], 5)
            for machine in self.others(victim):
                machine.start()
            self.await_progress(f"after a power cut, without {victim.name}")
        elif worse:
            self.hit(getattr(faults, worse, faults.empty_disk), "a power cut", 5, victim)

    def outvote(self):
        """Two machines miss some steps. After a power cut they come back first, with a third whose disk is as
        old as theirs: a majority, all of it behind."""
        old, *absent = self.random.sample(self.machines, 3)
        self.lookout.wait_for("saved", AIM_S)
        self.back_up(old)
        for machine in absent:
            self.hit(faults.kill, "the same moment", 5, machine)
        self.insist(self.goes_on_or_is_idle, "three machines to go on without the other two")
        self.cut_power_everywhere("any time")
        self.hit(faults.old_disk, "a power cut", 5, old)
        for machine in (old, *absent):
            machine.start()
        self.caller.ask("driver", "", ["status", "--json"], old.address)

    def back_up(self, machine):
        machine.send(signal.SIGSTOP)
        machine.disk.back_up()
        machine.send(signal.SIGCONT)

    def cut_power_everywhere(self, aim):
        self.note("power_loss_everywhere", aim, self.machines, 5)
        for machine in self.machines:
            machine.send(signal.SIGSTOP)
        for machine in self.machines:
            machine.disk.cut_power()
        for machine in self.machines:
            machine.kill()
            machine.disk.restore_power()

    def drain(self, victim):
        self.note("drain", "any time", [victim], 1)
        via = self.random.choice(self.machines).address
        self.insist(
            lambda: self.caller.ask("driver", "", ["drain", victim.address], via).code == 0,
            f"the drain of {victim.name}",
        )

    def read_disks(self, machines):
        for run in self.submitted_runs()[-2:]:
            saves = shards.saves_on_two_disks(
                [machine.disk.folder / "data" for machine in machines], run.number
            )
            self.caller.writer.add("disks", run=run.name, saves=saves)

    def hit(self, fault, aim, victims, victim=None):
        drawn, prefers_coordinator = self.random.choice(self.machines), self.random.random() < 0.3
        if prefers_coordinator:
            drawn = self.coordinator() or drawn
        if fault is faults.kill_etcd and not drawn.children():
            drawn = next((machine for machine in self.machines if machine.children()), drawn)
        victim = victim or drawn
        self.note(fault.__name__, self.aim(aim, victim), [victim], victims)
        fault(victim, self.others(victim), self.random)
        return victim

    def aim(self, aim, victim):
        """Waits for the moment. Returns its name, or "any time" if it did not come."""
        came, delay_s = True, self.random.random()
        if aim == "any time":
            time.sleep(2 * delay_s)
        elif aim == "an event":
            came = self.lookout.wait_for("saved", AIM_S)
        elif aim == "a submit or resume":
            came = self.lookout.wait_for("submitted", AIM_S)
        elif aim == "a recovery":
            came = self.lookout.wait_for("recovery", AIM_S / 2)
        elif aim == "a save":
            before = set(victim.disk.files("vault"))
            came = wait_until(lambda: set(victim.disk.files("vault")) - before, AIM_S, 0.002)
        elif aim == "a hand-over":  # these cannot be seen from outside, but some runs do little else
            came = wait_until(self.is_shuffling_layouts, AIM_S, 0)
            time.sleep(0.05 * delay_s)
        return aim if came else "any time"

    def is_shuffling_layouts(self):
        return (
            self.lookout.wait_for("saved", 1)
            and self.recorder.runs[-1].options.get("--random-layout-every") == 3
        )

    def note(self, fault, aim, machines, victims):
        """`victims` is how many machines the whole episode may put out of reach."""
        self.struck += 1
        names = [machine.name for machine in machines]
        coordinator = any(machine.address == self.lookout.status["coordinator"] for machine in machines)
        self.caller.writer.add(
            "fault", fault=fault, aim=aim, machines=names, victims=victims, coordinator=coordinator
        )

    def mend(self):
        self.caller.writer.add("mended")
        for machine in self.machines:
            machine.reconnect()
            machine.disk.thaw()
            machine.disk.make_room()
            machine.send(signal.SIGCONT)
        self.note_crashes()
        for machine in self.machines:
            machine.start()

    def note_crashes(self):
        for machine in self.machines:
            if machine.process and (code := machine.process.poll()) is not None:
                self.caller.writer.add("crash", machine=machine.name, code=code)
                machine.process = None
                machine.start()

    def await_progress(self, when):
        if not self.lookout.wait_for("saved", self.patience_s, STEPS_THAT_SHOW_PROGRESS):
            raise Stalled(f"a saved step {when}: {self.lookout.status}")

    def await_health(self):
        self.insist(self.all_are_members, "every node to be a member")
        self.await_progress("with every machine mended")
        for run in self.submitted_runs():
            self.insist(lambda run=run: self.is_sound(run), f"two sound copies of {run.name}")
        self.caller.writer.add("whole")

    def all_are_members(self):
        self.note_crashes()
        call = self.caller.ask("driver", "", ["status", "--json"], self.machines[0].address)
        return call.code == 0 and len(call.lines[0][1]["nodes"]) == len(self.machines)

    def is_sound(self, run):
        verify = run.ask("driver", "verify", "--json")
        return run not in self.recorder.runs or (verify.code == 0 and has_two_copies(verify))

    def insist(self, condition, what):
        if not wait_until(condition, self.patience_s, 0.3):
            raise Stalled(f"{what}: {self.lookout.status}")

    def submitted_runs(self):
        return [run for run in self.recorder.runs if run.number]

    def coordinator(self):
        return next((m for m in self.machines if m.address == self.lookout.status["coordinator"]), None)

    def others(self, victim):
        return [machine for machine in self.machines if machine is not victim]
