"""`setup` runs on every node and for every run. What it reads or changes must not change the result."""

import dataclasses
import re
import subprocess
from pathlib import Path

import pytest

from cluster import long
from harness import ROOT, Scenario, halo, plugin_for_tests, reference, run, wait_until
from known_bugs import expect, known_bug
from small_model import MAY_WRITE, scattered, write_model

REFUSED = 2
EXEMPT = 'extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}\n'


def reading_a_speed(folder):
    """From speed.txt in the working folder."""
    source = write_model(
        folder,
        head="#include <fstream>",
        members="double speed = 0;",
        setup='std::ifstream("speed.txt") >> speed;',
        rule="self.move_by(speed * self.random_direction());",
    )
    (folder / "speed.txt").write_text("0.5")
    return Scenario(source, 4)


def digest_in(folder, scenario):
    return halo("reference", *scenario.arguments(), "--json", cwd=folder).done["digest"]


def test_a_run_that_is_resumed_in_another_folder_keeps_what_setup_read(run_dir, tmp_path):
    scenario = reading_a_speed(tmp_path / "home")
    first = run(dataclasses.replace(scenario, steps=2), run_dir, cwd=tmp_path / "home", code=None)
    if first.code == REFUSED:
        return
    assert first.code == 0, first.errors
    resumed = halo("resume", run_dir, "--steps", scenario.steps, "--json", cwd=tmp_path, code=None)
    right = digest_in(tmp_path / "home", scenario)
    expect(resumed.code != 0 or resumed.done["digest"] == right, "it went on to other bits without a word")


def test_a_result_is_not_reused_once_the_file_that_setup_reads_has_changed(run_dir, tmp_path):
    scenario = reading_a_speed(tmp_path)
    first = run(scenario, run_dir, "--reuse", cwd=tmp_path, code=None)
    if first.code == REFUSED:
        return
    assert first.code == 0, first.errors
    (tmp_path / "speed.txt").write_text("0.9")
    again = run(scenario, run_dir, "--reuse", cwd=tmp_path, code=None)
    expect(again.code != 0 or again.done["digest"] == digest_in(tmp_path, scenario), "it gave the old result")


def test_a_second_run_does_not_inherit_the_globals_of_the_first(make_cluster, tmp_path):
    source = write_model(
        tmp_path,
        head="double speed = 30;",
        setup="speed /= 60;",
        rule="self.move_by(speed * self.random_direction());",
    )
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    for seed in (1, 2):
        scenario = Scenario(source, 4, seed=seed)
        cluster.submit(scenario)
        digest = cluster.watch().finish().done["digest"]
        expect(digest == reference(scenario).done["digest"], f"run {seed} differs from the reference")


def test_each_way_to_read_from_outside_is_refused_by_name(tmp_path):
    ways = {
        "getenv": 'std::getenv("N") != nullptr',
        "environ": "environ[0] != nullptr",
        "fopen": 'std::fopen("n", "r") != nullptr',
        "access": 'access("n", R_OK)',
        "stdin": "std::fgetc(stdin)",
        "getpid": "getpid()",
        "syscall": "syscall(SYS_getppid)",
        "dlsym": 'dlsym(RTLD_DEFAULT, "n") != nullptr',
        "setlocale": 'std::setlocale(LC_ALL, "") != nullptr',
        "std::cin": "std::cin.get()",
        "std::filesystem": 'std::filesystem::exists("n")',
        "std::thread::hardware_concurrency": "std::thread::hardware_concurrency()",
    }
    headers = ["clocale", "cstdio", "cstdlib", "dlfcn.h", "filesystem", "iostream", "thread", "unistd.h"]
    headers.append("sys/syscall.h")
    source = write_model(
        tmp_path,
        head="".join(f"#include <{header}>\n" for header in headers),
        setup="".join(f"world.radius += {call};" for call in ways.values()),
    )
    errors = halo("compile", source, "--out", tmp_path / "cells.so", code=REFUSED).errors
    assert [name for name in ways if name not in errors] == []


def test_a_shared_library_is_refused_since_it_is_no_part_of_the_plugin(tmp_path):
    library, plugin = tmp_path / "libsetups.so", tmp_path / "cells.so"
    code = "int setups(void) { static int count; return ++count; }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=code, text=True, check=True)
    source = write_model(tmp_path, head='extern "C" int setups();', setup="world.radius = setups();")
    flags = ["-std=c++20", "-fPIC", "-shared", "-ffp-contract=off", f"-I{ROOT}/include"]
    subprocess.run(["g++", *flags, source, library, "-lsleef", "-o", plugin], check=True)
    assert f"it needs {library}" in halo("describe", plugin, code=REFUSED).errors


def test_a_table_can_be_included_and_then_is_part_of_the_model(run_dir, tmp_path):
    source = write_model(
        tmp_path,
        head='constexpr double speeds[] = {\n#include "speeds.csv"\n};',
        rule="self.move_by(speeds[1] * self.random_direction());",
    )
    (tmp_path / "speeds.csv").write_text("0.1, 0.5,")
    run(Scenario(source, 2), run_dir)
    right = digest_in(tmp_path, Scenario(source, 4))
    (tmp_path / "speeds.csv").write_text("0.1, 0.9,")
    assert "another model" in run(Scenario(source, 2), run_dir, "--reuse", code=REFUSED).errors
    assert halo("resume", run_dir, "--steps", 4, "--stored-model", "--json").done["digest"] == right


@pytest.mark.long
@pytest.mark.parametrize("signal", ["SIGSEGV", "SIGKILL"])
def test_a_setup_that_crashes_only_on_the_nodes_fails_the_run_and_not_the_cluster(
    make_cluster, tmp_path, signal
):
    """Dead nodes are started again, as by systemd."""
    head = EXEMPT + "#include <csignal>\n#include <cstdlib>"
    source = write_model(tmp_path, head=head, setup=f'if (std::getenv("ON_A_NODE")) std::raise({signal});')
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.env, node.wrapper = {"ON_A_NODE": "1"}, ["prlimit", "--core=0"]
        node.start()
    deaths = []
    with cluster.command("submit", *Scenario(source, 4).arguments(), "--watch") as client:

        def restart_until_it_fails():
            for node in cluster.nodes:
                if not node.running():
                    deaths.append(node)
                    node.kill()
                    node.start()
            expect(len(deaths) <= 6, "the run kills one node after another, and does not fail")
            return client.popen.poll() is not None

        wait_until(restart_until_it_fails, "the run to fail")
        assert "the run has failed" in client.finish(code=1).errors


def failing_on_nodes(folder):
    """In the way that a node's FAULT names."""
    head = """#include <cstdlib>
        bool has(std::string fault) { return std::getenv("FAULT") && std::getenv("FAULT") == fault; }
        const bool loaded = !has("global") || (std::abort(), true);"""
    setup = """
        if (has("crash")) std::abort();
        if (has("exit")) std::exit(1);
        for (volatile bool loops = has("loop"); loops;) {}"""
    return Scenario(write_model(folder, head=EXEMPT + head, setup=setup), 4)


def start_with(cluster, faults):
    for node, fault in zip(cluster.nodes, faults, strict=True):
        node.env = {"FAULT": fault}
        node.start()


def test_a_setup_that_fails_on_every_node_fails_the_run_and_the_cluster_takes_the_next(
    make_cluster, tmp_path
):
    told = {
        "crash": "crashed (Aborted)",
        "exit": "called exit",
        "loop": "has not returned",
        "global": "crashed",
    }
    cluster = make_cluster(len(told))
    start_with(cluster, told)
    arguments = [*failing_on_nodes(tmp_path).arguments(), "--rule-timeout=1", "--nodes", len(told), "--watch"]
    with cluster.command("submit", *arguments) as client:
        wait_until(
            lambda: client.popen.poll() is not None or not all(node.running() for node in cluster.nodes),
            "an end",
        )
        assert all(node.running() for node in cluster.nodes)
        assert "cannot load the model: its setup" in client.finish(code=1).errors
    wanted = [
        (node.log, f"the model's setup {words}")
        for node, words in zip(cluster.nodes, told.values(), strict=True)
    ]
    wait_until(lambda: all(words in log.read_text() for log, words in wanted), "each node to say why")
    sound = Scenario(plugin_for_tests("runaway"), 4)
    cluster.submit(sound)
    assert cluster.watch().finish().done["digest"] == reference(sound).done["digest"]
    assert all(log.read_text().count(words) == 1 for log, words in wanted)


@pytest.mark.long
def test_a_node_on_which_setup_crashes_is_left_out(make_cluster, tmp_path):
    cluster, scenario = make_cluster(3), failing_on_nodes(tmp_path)
    start_with(cluster, ["", "crash", ""])
    cluster.submit(scenario)
    assert cluster.watch().finish().done["digest"] == reference(scenario).done["digest"]
    assert cluster.nodes[1].running()


def test_a_setup_cannot_read_the_time_zone(tmp_path):
    source = write_model(
        tmp_path,
        head="#include <ctime>",
        members="double speed = 0;",
        setup='std::tm day{}; strptime("0", "%s", &day); speed = 0.1 + day.tm_hour / 48.0;',
        rule="self.move_by(speed * self.random_direction());",
    )
    words = ["reference", *Scenario(source, 2).arguments(), "--json"]
    first = halo(*words, env={"TZ": "UTC0"}, code=None)
    if first.code == REFUSED and "strptime" in first.errors:
        return
    assert first.code == 0, first.errors
    second = halo(*words, env={"TZ": "JST-9"})
    expect(first.done["digest"] == second.done["digest"], "the result depends on the machine's time zone")


def test_a_global_that_fails_as_it_is_destroyed_fails_no_later_run(make_cluster, tmp_path):
    """Only a node steps, so the client does not meet the failure."""
    head = (
        MAY_WRITE
        + """#include <atomic>
        #include <cstdlib>
        struct Audit {
          std::atomic<bool> has_stepped;
          ~Audit() { if (has_stepped) std::abort(); }
        } audit;"""
    )
    source = write_model(tmp_path, head=head, rule="audit.has_stepped = true;")
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario(source, 1))
    cluster.watch().finish()
    for seed in range(1, 8):
        words = Scenario("spheres", 1, "side=6", seed).arguments()
        later = cluster.command("submit", *words, "--watch").finish(code=None)
        expect("its setup crashed" not in later.errors, later.errors)
        assert later.code == 0, later.errors


def test_a_crash_in_a_thread_of_setup_on_the_nodes_fails_the_run(make_cluster, tmp_path):
    source = write_model(
        tmp_path,
        head=EXEMPT + "#include <cstdlib>\n#include <thread>",
        setup='if (std::getenv("FAULT")) std::thread(std::abort).join();',
    )
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.env = {"FAULT": "1"}
        node.start()
    with cluster.command("submit", *Scenario(source, 4).arguments(), "--watch") as client:

        def has_ended():
            for node in cluster.nodes:
                expect(node.running(), "a node has died")
                expect(node.log.read_text().count("will start again") < 3, "a node restarts again and again")
            return client.popen.poll() is not None

        wait_until(has_ended, "the run to fail")
        client.finish(code=1)


def test_a_setup_may_fill_a_table_in_a_thread_that_it_waits_for(tmp_path):
    source = write_model(
        tmp_path,
        head="#include <thread>",
        members="double table = 0;",
        setup="std::jthread([&] { table = 1; });",
    )
    described = halo("describe", source, code=None)
    expect("it uses" not in described.errors, described.errors)
    assert described.code == 0, described.errors


@pytest.mark.parametrize("compiler", ["g++", "clang++"])
def test_a_setup_may_wait_for_its_threads_in_any_way(compiler, run_dir, tmp_path):
    source = write_model(
        tmp_path,
        head="#include <latch>\n#include <semaphore>\n#include <thread>",
        members="double speed = 0;",
        setup="""std::latch filled(1);
            std::binary_semaphore go(0);
            std::jthread filler([&](std::stop_token) { go.acquire(); speed = 0.5; filled.count_down(); });
            go.release();
            filled.wait();""",
        rule="self.move_by(speed * self.random_direction());",
    )
    scenario, env = Scenario(source, 2), {"HALO_CXX": compiler}
    alone = halo("reference", *scenario.arguments(), "--json", env=env)
    assert run(scenario, run_dir, env=env).done["digest"] == alone.done["digest"]


def test_a_setup_that_ends_its_process_on_the_nodes_fails_the_run_and_takes_no_node(make_cluster, tmp_path):
    """Nothing starts these nodes again."""
    head = """#include <csignal>
        #include <cstdlib>
        #include <thread>
        bool has(std::string fault) { return std::getenv("FAULT") && std::getenv("FAULT") == fault; }"""
    setup = """
        if (has("kill")) std::raise(SIGKILL);
        if (has("_exit")) _exit(0);
        if (has("thread")) std::thread(std::exit, 0).join();"""
    scenario = Scenario(write_model(tmp_path, head=EXEMPT + head, setup=setup), 4)
    cluster = make_cluster(3)
    start_with(cluster, ["kill", "_exit", "thread"])
    with cluster.command("submit", *scenario.arguments(), "--nodes", 3, "--watch") as client:
        wait_until(
            lambda: client.popen.poll() is not None or not all(node.running() for node in cluster.nodes),
            "an end",
        )
        assert all(node.running() for node in cluster.nodes)
        assert "cannot load the model: its setup was tried" in client.finish(code=1).errors
    sound = Scenario(plugin_for_tests("runaway"), 4)
    cluster.submit(sound)
    assert cluster.watch().finish().done["digest"] == reference(sound).done["digest"]


def test_a_node_that_is_killed_twice_in_setup_refuses_the_model(run_dir, tmp_path):
    """As for lack of memory: a smaller process, such as that of a trial, is spared."""
    head = """#include <csignal>
        #include <fstream>"""
    setup = """
        std::string program, command;
        std::ifstream words("/proc/self/cmdline");
        getline(getline(words, program, '\\0'), command, '\\0');
        if (command == "node") std::raise(SIGKILL);"""
    outcome = run(Scenario(write_model(tmp_path, head=EXEMPT + head, setup=setup), 4), run_dir, code=1)
    assert "its setup was running on each of the last 2 occasions when its node was killed" in outcome.errors


@pytest.mark.parametrize(
    "fault", ["std::abort()", "std::exit(0)", *long("for (volatile bool loops = true; loops;) {}")]
)
def test_a_model_that_fails_as_it_is_destroyed_costs_its_nodes_only_a_restart(fault, make_cluster, tmp_path):
    source = write_model(
        tmp_path,
        head=MAY_WRITE + "#include <atomic>\nstd::atomic<bool> has_stepped;",
        members=f"~Cells() {{ if (has_stepped) {fault}; }}",
        rule="has_stepped = true;",
    )
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    for scenario in (Scenario(source, 1), Scenario("spheres", 1, "side=6")):
        cluster.submit(scenario, "--rule-timeout=5")
        cluster.watch().finish()
    assert all(node.running() for node in cluster.nodes)
    assert cluster.logged("an earlier model's destructor")


def test_the_documented_way_to_a_table_keeps_its_numbers(tmp_path):
    documents = {path.name: path.read_text() for path in (ROOT / "docs").glob("*.md")}
    assert [name for name, text in documents.items() if re.search(r'#include "\w+\.csv"', text)] == []
    table = tmp_path / "doses.csv"
    table.write_text("hour,dose\n060,0.1\n-08,1e-3\n")
    source = write_model(
        tmp_path,
        members="""struct Dose { int hour; double dose; };
            std::vector<Dose> doses;
            void parameters(halo::Parameters& list) {
              list.add("doses", doses, {{"hour", &Dose::hour}, {"dose", &Dose::dose}}, "the course");
            }""",
        rule="""if (doses.size() != 2 || doses[0].hour != 60 || doses[0].dose != 0.1 || doses[1].hour != -8 ||
                    doses[1].dose != 1e-3) throw std::logic_error("misread");""",
    )
    halo("reference", source, "--set", f"doses=@{table}", "--seed=1", "--steps=1")


@pytest.mark.parametrize("call", ["_exit", "quick_exit"])
def test_a_rule_that_ends_its_process_at_once_is_named(call: str, run_dir: Path, tmp_path: Path) -> None:
    head = EXEMPT + "#include <cstdlib>\n#include <sys/wait.h>\n#include <unistd.h>"
    rule = f"""if (self.step() == 1) {call}(0);
        int status = 0;
        const int child = fork();
        if (child == 0) _exit(7);
        if (waitpid(child, &status, 0) == child && WEXITSTATUS(status) != 7) throw 1;"""
    scenario = Scenario(write_model(tmp_path, head=head, rule=rule, populate=scattered(2)), 2)
    for ran in (halo("reference", *scenario.arguments(), code=1), run(scenario, run_dir, code=1)):
        assert re.search("step 2: agent .* called exit", ran.errors) and "memory" not in ran.errors


@known_bug("a setup that gets its node killed")
def test_a_node_outlives_a_setup_that_only_a_whole_node_is_killed_for(make_cluster, tmp_path: Path) -> None:
    """Nothing starts these nodes again."""
    setup = """
        std::string program, command;
        std::ifstream words("/proc/self/cmdline");
        getline(getline(words, program, '\\0'), command, '\\0');
        if (command == "node") std::raise(SIGKILL);"""
    source = write_model(tmp_path, head=EXEMPT + "#include <csignal>\n#include <fstream>", setup=setup)
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()

    def all_run() -> bool:
        return all(node.running() for node in cluster.nodes)

    with cluster.command("submit", *Scenario(source, 1).arguments(), "--watch") as client:
        wait_until(lambda: client.popen.poll() is not None or not all_run(), "an end")
    expect(all_run(), "a node has ended")
