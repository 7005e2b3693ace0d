"""Bad input gets exit code 2 and words that say what to change. A model's mistake names agent and step."""

import re

import pytest

from harness import Scenario, halo, plugin_for_tests, run

SMALL = Scenario("spheres", 2, "side=12")


def contents(folder):
    files = (file for file in folder.rglob("*") if file.is_file())
    return {file: (file.read_bytes(), file.stat().st_mtime_ns) for file in files}


@pytest.mark.parametrize("command", ["run", "reference"])
@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ("spheres --set sied=12", "'sied'; did you mean 'side'?"),
        ("spheres --set noise=7", "'noise' must be a number from 0 to 0.5"),
        ("spheres --set noise=nan", "'noise'"),
        ("spheres --set side=12.5", "'side' must be a whole number"),
        ("spheres --set side=13", "side"),
        ("spheres --set side", "KEY=VALUE"),
        ("spheres --save-every -1", "--save-every"),
        ("spheres --config missing.toml", "missing.toml"),
        ("spheres --colour red", "--colour"),
        ("sphere", "did you mean 'spheres'?"),
        ("missing.cpp", "missing.cpp"),
        ("/etc/passwd", "neither a .cpp file nor a built plug-in"),
    ],
)
def test_bad_arguments_are_named_and_make_no_folder(command, arguments, words, run_dir):
    folder = ["--dir", run_dir] if command == "run" else []
    refused = halo(command, *arguments.split(), "--seed", 1, "--steps", 1, *folder, "--json", code=2)
    assert words in refused.errors
    assert refused.output == ""
    assert not run_dir.exists()


@pytest.mark.parametrize(
    "option",
    ["--nodes=0", "--threads=0", "--halo-codec=zip", "--balance=yes", "--copies=1", "--memory-limit=x"],
)
def test_bad_engine_options_are_named(option, run_dir):
    refused = halo("run", *SMALL.arguments(), "--dir", run_dir, option, code=2)
    assert option.split("=")[0] in refused.errors


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("side = 12\nnoise = = 1\n", "settings.toml, line 2"),
        ("side = 12\n\nnoise = [1, 2]\n", "line 3: 'noise'"),
        ("side = 12\nside = 18\n", "line 2"),
        ("nose = 0.1\n", "did you mean 'noise'?"),
    ],
)
def test_broken_toml_names_the_line_or_key(text, words, tmp_path):
    (tmp_path / "settings.toml").write_text(text)
    assert words in halo("describe", "spheres", "--config", tmp_path / "settings.toml", code=2).errors


def test_set_overrides_the_config_file(tmp_path):
    (tmp_path / "settings.toml").write_text('side = 12\nnoise = 0.25\nprecision = "double"\n')
    described = halo("describe", "spheres", "--config", tmp_path / "settings.toml", "--set", "side=18").output
    for setting in ("side = 18:", "noise = 0.25:", "precision = double:"):
        assert setting in described


def test_a_folder_that_holds_a_run_is_left_untouched(run_dir):
    run(SMALL, run_dir)
    before = contents(run_dir)
    assert "already holds a run" in run(SMALL, run_dir, code=2).errors
    assert contents(run_dir) == before


def test_a_run_overwrites_none_of_the_users_files(run_dir):
    (run_dir / "keys").mkdir(parents=True)
    (run_dir / "keys" / "house").write_text("mine")
    assert "keys" in run(SMALL, run_dir, code=2).errors
    assert (run_dir / "keys" / "house").read_text() == "mine"


@pytest.mark.parametrize("command", ["resume", "status", "stop", "watch"])
def test_a_folder_without_a_run_is_refused(command, tmp_path):
    assert "holds no run" in halo(command, tmp_path, code=2).errors


@pytest.mark.parametrize("fault", ["throw", "nan", "too_far", "far_birth", "bad_deposit"])
def test_a_models_mistake_names_the_agent_and_the_step(fault, run_dir):
    scenario = Scenario(plugin_for_tests("faulty"), 20, f"fault={fault} at=7")
    expected = halo("reference", *scenario.arguments(), code=1).errors
    agent = re.search(r"[0-9a-f]{32}", expected).group()
    failed = run(scenario, run_dir, "--nodes", 2, "--save-every", 3, code=1)
    for errors in (expected, failed.errors):
        assert agent in errors
        assert re.search(r"step 7\b", errors)
    assert all(event["step"] < 7 for event in failed.events("saved"))
    assert not failed.events("done")


@pytest.mark.parametrize("fault", ["segfault", "recursion"])
@pytest.mark.parametrize(("nodes", "threads"), [(1, 1), (1, 3), (3, 1)])
def test_a_model_that_always_crashes_fails_the_run_and_names_the_step(fault, nodes, threads, run_dir):
    scenario = Scenario(plugin_for_tests("faulty"), 20, f"fault={fault} at=7")
    failed = run(scenario, run_dir, "--nodes", nodes, "--threads", threads, "--save-every", 3, code=1)
    assert re.search(r"the run has failed.*step 7\b", failed.errors)
    assert not failed.events("done")


def test_every_command_has_help_with_an_example():
    def subcommands(text):
        return re.findall(r"^  ([a-z]+) ", text.partition("Subcommands:")[2].partition("Example:")[0], re.M)

    commands = [[name] for name in subcommands(halo("--help").output)]
    assert ["run"] in commands
    for command in commands:
        text = halo(*command, "--help").output
        assert f"Example:\n  halo {' '.join(command)} " in text
        commands += [[*command, name] for name in subcommands(text)]
