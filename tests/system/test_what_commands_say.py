"""`halo resume` says what it does, and a rate is the run's own."""

import re

from cluster import ENDLESS
from harness import Scenario, halo, run
from small_model import write_model

SHORT = Scenario("jumpers", 3, "side=6")
GOES_ON = "Going on with"


def test_resuming_a_finished_run_names_the_one_that_could_go_on(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    long = cluster.submit(Scenario("jumpers", ENDLESS, "side=6"), "--name=long")["run"]
    said = cluster.ask("resume").errors
    assert f"Run {long} is already going on" in said and GOES_ON not in said
    cluster.ask("stop")
    short = cluster.submit(SHORT, "--watch")["run"]

    said = cluster.ask("resume", "--watch").errors
    assert f"Run {short} is done at step 3" in said and GOES_ON not in said
    assert re.findall(r"`halo resume --run (\d+)`", said) == [str(long)] and '"long"' in said
    assert GOES_ON in cluster.ask("resume", f"--run={long}").errors


def test_a_folders_run_is_said_to_go_on_only_if_it_does(run_dir):
    run(SHORT, run_dir)
    for steps in [], ["--steps=3"]:
        said = halo("resume", run_dir, "--threads=1", *steps).errors
        assert "done at step 3" in said and GOES_ON not in said
    assert GOES_ON not in halo("resume", run_dir, "--threads=1", "--steps=2", code=2).errors
    assert GOES_ON in halo("resume", run_dir, "--threads=1", "--steps=4").errors


def test_compiling_is_told_apart_and_is_not_in_the_rate(run_dir, tmp_path):
    slow = tmp_path / "slow-compiler"
    slow.write_text(f'#!/bin/sh\nmkdir "{tmp_path}/slept" 2>/dev/null && sleep 2\nexec g++ "$@"\n')
    slow.chmod(0o755)
    env = {"HALO_CXX": str(slow), "HALO_CACHE": str(tmp_path / "cache")}
    scenario = Scenario(write_model(tmp_path), 20_000)
    said = halo("run", *scenario.arguments(), "--threads=1", "--dir", run_dir, env=env).output
    took, compiling, rate = re.search(
        r"That took (.*), after (.*) of compiling: (\S+) million", said
    ).groups()

    def seconds(text):
        return sum(float(n) * {"min": 60, "s": 1}[unit] for n, unit in re.findall(r"(\S+) (min|s)", text))

    rounding = 1 if "min" in took else 0.05
    assert seconds(compiling) >= 2
    assert 4 / (seconds(took) + rounding) - 0.005 <= float(rate)  # of 4 million updates

    (tmp_path / "slept").rmdir()
    done = run(scenario, tmp_path / "again", env=env).done
    assert done["wall_s"] > done["compile_s"] >= 2
    assert run(SHORT, tmp_path / "shipped").done["compile_s"] == 0
