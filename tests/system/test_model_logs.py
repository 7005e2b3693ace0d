"""A model that declares outside calls may keep a log, which halo writes out of C's buffers."""

import os
import signal
from pathlib import Path

import pytest

from harness import Scenario, halo, run, start_run, wait_until
from small_model import MAY_WRITE, scattered, write_model
from test_impure_setup import EXEMPT


@pytest.fixture(scope="module")
def plugin(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Each process has a log of its own, whose buffer never fills."""
    folder = tmp_path_factory.mktemp("logs")
    source = write_model(
        folder,
        head=f"""#include <unistd.h>
            #include <cstdio>
            {EXEMPT}
            {MAY_WRITE}
            FILE* open_log() {{
              FILE* const log = std::fopen((std::to_string(getpid()) + ".log").c_str(), "a");
              std::setvbuf(log, new char[1 << 24], _IOFBF, 1 << 24);
              return log;
            }}""",
        members="""bool waits = false;
            void parameters(halo::Parameters& list) { list.add("waits", waits, ""); }""",
        populate=scattered(20),
        rule="""static FILE* const log = open_log();
            std::fprintf(log, "%d\\n", int(self.step()));
            if (waits && self.step() == 12) {
              std::fclose(std::fopen("waiting", "w"));
              while (access("go on", F_OK) != 0) usleep(10000);
            }""",
    )
    halo("compile", source, "--out", folder / "logs.so")
    return folder / "logs.so"


def logged_steps(folder: Path) -> list[int]:
    return sorted(int(line) for log in folder.glob("*.log") for line in log.read_text().splitlines())


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_finished_run_has_every_line(nodes: int, plugin: Path, run_dir: Path, tmp_path: Path) -> None:
    run(Scenario(plugin, 30), run_dir, "--nodes", nodes, cwd=tmp_path)
    assert logged_steps(tmp_path) == sorted(20 * list(range(30)))


@pytest.mark.parametrize(("ending", "last"), [(signal.SIGKILL, 9), (signal.SIGTERM, 12)])
def test_a_killed_node_has_the_saved_steps_and_one_that_ends_in_order_has_all(
    ending: int, last: int, plugin: Path, run_dir: Path, tmp_path: Path
) -> None:
    scenario = Scenario(plugin, 30, "waits=true")
    with start_run(scenario, run_dir, "--threads", 1, "--save-every", 10, cwd=tmp_path) as running:
        running.wait_for("saved", lambda event: event["step"] == 10)
        wait_until((tmp_path / "waiting").exists, "the rule waits")
        [log] = tmp_path.glob("*.log")
        os.kill(int(log.stem), ending)
        wait_until(lambda: not Path(f"/proc/{log.stem}/fd/0").exists(), "the node has ended")
        lines = log.read_text().split()
    assert [lines.count(str(step)) for step in range(10)] == [20] * 10
    assert str(last) in lines
