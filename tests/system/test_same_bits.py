"""The first promise: no choice of threads, blocks, instructions, compiler, nodes or codec changes a bit."""

import dataclasses

import pytest

from checks import check_equals_reference
from harness import ROOT, Scenario, plugin_for_tests, reference, run

SHIPPED = [
    Scenario("spheres", 20, "side=24"),
    Scenario("tumour", 30, "side=18 grow_steps=25"),
    Scenario("jumpers", 20, "side=24 jump=8"),
    Scenario("epidemic", 120),
    Scenario("clustering", 20, "scale=0.1"),
    Scenario("cortex", 400, "scale=0.02"),
]
VARIANTS = [
    Scenario("spheres", 20, "side=18 precision=double"),
    Scenario("jumpers", 20, "side=24 jump=0"),
    Scenario(plugin_for_tests("medley"), 15),
]
ON_LIBRARIES = [
    Scenario("monolayer", 600, "minutes=0.5 cycle=30 side=400 gamma=0.1"),
    Scenario("network", 240, "neurons=20"),
    Scenario(
        "spheroid",
        180,
        "minutes=0.5 side=300 first_radius=70 diffusion=2000 therapy_radius=60 immune_cells=300",
    ),
]
every_scenario = pytest.mark.parametrize("scenario", SHIPPED + VARIANTS, ids=str)

NEEDED_FLAGS = {
    "scalar": set(),
    "avx2": {"avx2", "bmi2"},
    "avx512": {"avx512f", "avx512vl", "avx512dq", "avx512bw"},
}


def processor_flags():
    with open("/proc/cpuinfo") as lines:
        return set(next(line for line in lines if line.startswith("flags")).split())


def check(scenario, folder, options):
    save_every = scenario.steps // 3
    outcome = run(scenario, folder, "--save-every", save_every, *options.split())
    check_equals_reference(scenario, outcome, save_every=save_every)
    expected_steps = [state["step"] for state in reference(scenario, save_every).events("state")]
    assert [saved["step"] for saved in outcome.events("saved")] == expected_steps
    assert not outcome.events("recovery"), "a recovery would hide a node that crashed"
    return outcome


@every_scenario
@pytest.mark.parametrize(
    "options",
    [
        "--threads 1 --block-agents 100 --simd scalar",
        "--threads 1 --block-agents 5000 --simd avx512",
        "--threads 3 --block-agents 100 --simd avx512",
        "--threads 3 --block-agents 5000 --simd avx2",
        "--threads 32 --block-agents 100 --simd avx2",
        "--threads 32 --block-agents 5000 --simd scalar",
    ],
)
def test_one_node(scenario, options, run_dir):
    check(scenario, run_dir, options)
    level = options.split()[-1]
    if not processor_flags() >= NEEDED_FLAGS[level]:
        pytest.skip(f"this processor lacks {level}: the case passed, but with narrower instructions")


@pytest.mark.parametrize("scenario", SHIPPED + ON_LIBRARIES, ids=str)
def test_compiled_by_clang(scenario, run_dir):
    from_source = dataclasses.replace(scenario, model=ROOT / f"models/{scenario.model}/{scenario.model}.cpp")
    check_equals_reference(scenario, run(from_source, run_dir, "--threads", 2, env={"HALO_CXX": "clang++"}))


@every_scenario
@pytest.mark.parametrize("nodes", [2, 3, 8, 13, 27])
@pytest.mark.parametrize("codec", ["auto", "raw", "delta"])
def test_many_nodes(scenario, nodes, codec, run_dir):
    outcome = check(scenario, run_dir, f"--nodes {nodes} --halo-codec {codec}")
    assert len({event["pid"] for event in outcome.events("node")}) == nodes
    assert outcome.done["halo_bytes_per_ghost"] > 0


@pytest.mark.smoke
@every_scenario
def test_random_layouts(scenario, run_dir):
    outcome = check(scenario, run_dir, "--nodes 5 --threads 2 --block-agents 300 --random-layout-every 4")
    assert outcome.done["rebalances"] >= 2


@pytest.mark.smoke
@pytest.mark.parametrize("scenario", ON_LIBRARIES, ids=str)
@pytest.mark.parametrize(
    "options",
    ["--threads 3 --block-agents 100 --simd scalar", "--nodes 5 --simd avx2 --random-layout-every 20"],
)
def test_models_on_the_libraries(scenario, options, run_dir):
    check(scenario, run_dir, options)


@pytest.mark.long
@pytest.mark.parametrize("scenario", SHIPPED, ids=str)
def test_250_nodes(scenario, run_dir):
    check(scenario, run_dir, "--nodes 250")
