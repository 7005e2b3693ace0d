"""How long each test took when it last ran. That orders the jobs, and never decides which of them run."""

from dataclasses import dataclass
from pathlib import Path

LATEST = Path("build/test-history.txt")
# For a fresh clone. To renew it after a full run:
#   awk '$1 >= 20' build/test-history.txt >scripts/ci/usual-times.txt
USUAL = Path(__file__).with_name("usual-times.txt")


@dataclass(frozen=True)
class Cost:
    seconds: float
    core_seconds: float


class History:
    """Each line of its files has seconds, core-seconds, a stage and a name. Later lines prevail."""

    def __init__(self, *files: Path) -> None:
        self._costs: dict[tuple[str, str], Cost] = {}
        for file in filter(Path.exists, files):
            for line in file.read_text(errors="replace").splitlines():
                try:
                    seconds, core_seconds, stage, name = line.split(" ", 3)
                    self.note(stage, name, Cost(float(seconds), float(core_seconds)))
                except ValueError:
                    continue  # a run was stopped while it wrote this line

    def cost(self, stage: str, name: str) -> Cost | None:
        return self._costs.get((stage, name))

    def note(self, stage: str, name: str, cost: Cost) -> None:
        self._costs[stage, name] = cost

    def save(self, file: Path) -> None:
        lines = (
            f"{cost.seconds:.1f} {cost.core_seconds:.1f} {stage} {name}\n"
            for (stage, name), cost in sorted(self._costs.items(), key=lambda entry: entry[0])
        )
        file.write_text("".join(lines))
