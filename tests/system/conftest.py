import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BUILD

pytest.register_assert_rewrite("checks", "cluster")


def pytest_configure():
    # halo refuses root a cache in another user's checkout.
    if all(folder.stat().st_uid in (0, os.geteuid()) for folder in [BUILD, *BUILD.parents]):
        os.environ["HALO_CACHE"] = str(BUILD / "model-cache")
    else:
        os.environ["HALO_CACHE"] = f"{tempfile.gettempdir()}/halo-model-cache-{os.geteuid()}"
    if subprocess.check_output(["stat", "-f", "-c%T", tempfile.gettempdir()], text=True).strip() == "tmpfs":
        os.environ["HALO_ALLOW_MEMORY"] = "1"
    os.environ.pop("HALO_CLUSTER", None)


def pytest_runtest_setup(item):
    if item.get_closest_marker("long") and not os.environ.get("HALO_LONG"):
        pytest.skip("runs only with scripts/test --long, or HALO_LONG=1")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        item.has_failed = True


@pytest.fixture
def run_dir(tmp_path, request):
    """Where a test's run goes. It is kept, with the nodes' logs, only if the test fails."""
    yield tmp_path / "run"
    if not hasattr(request.node, "has_failed"):
        shutil.rmtree(tmp_path)


@pytest.fixture(scope="session")
def odd_disk(tmp_path_factory):
    """Gives the environment for one of the modes of odd_disk.c."""
    library = tmp_path_factory.mktemp("odd_disk") / "odd_disk.so"
    source = Path(__file__).with_name("odd_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    return lambda mode, name="": {
        "LD_PRELOAD": str(library),
        "ODD_DISK": mode,
        "ODD_NAME": name,
        "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
    }


@pytest.fixture
def make_cluster(run_dir):
    """Makes a Cluster of a given size, whose nodes are not yet started, and ends it after the test."""
    from cluster import Cluster  # after the line above that has pytest explain its assertions

    with contextlib.ExitStack() as stack:
        yield lambda size: stack.enter_context(Cluster(run_dir, size))


@pytest.fixture
def queue(run_dir):
    """Runs batch jobs, and waits for their nodes to end after the test."""
    from batch_queue import Queue
    from networks import Namespace

    with contextlib.closing(Namespace()) as namespace:
        queue = Queue(run_dir, namespace)
        yield queue
        queue.wait_until_idle()
