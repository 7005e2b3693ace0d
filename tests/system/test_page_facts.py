"""The live page says nothing false of sizes, shares and archives."""

import probes
from harness import Scenario, run
from small_model import write_model
from viewers import Served

probe_model, probe = probes.probe_model, probes.probe


def test_a_finished_runs_archive_is_done_and_its_cells_have_their_own_size(probe):
    with Served(probe().archive("archive").path) as served:
        assert served.json("/cloud")["diameters"] == [8]
        assert served.json("/news")["run"]["phase"] == "RUN_DONE"
        assert "halo_updates_total" not in served.get("/metrics", **served.credentials)[1]


def test_the_share_shown_of_one_large_neuron_is_counted(run_dir, tmp_path):
    model = write_model(tmp_path, fields="halo::Id neuron; HALO_PRIVATE(neuron)", rule="")
    (tmp_path / "a.csv").write_text("x,y,z,neuron\n" + "1,1,1,1\n" * 2000)
    run(Scenario(model, 1), run_dir, "--import", tmp_path / "a.csv")
    with Served(run_dir, "--points=100") as served:
        assert served.json("/cloud")["share"] == 0.05


def test_the_share_shown_of_a_film_includes_its_own_sample(probe):
    with Served(probe(frames={"every": 1, "sample": 0.25}).path) as served:
        assert served.json("/cloud?film=frames")["share"] == 0.25
