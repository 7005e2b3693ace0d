"""A root folder that is another machine to the programs in it, and a user there who has no privileges."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness import PATIENCE_S

NOBODY = 65534
#: What pip needs of this machine to reach its index.
NETWORK_FILES = ("/etc/hosts", "/etc/resolv.conf", "/etc/ssl/certs/ca-certificates.crt", "/etc/pip.conf")
ENTER = """
    mount -t proc proc "$0/proc"
    for device in null urandom; do touch "$0/dev/$device"; mount --bind /dev/$device "$0/dev/$device"; done
    exec chroot --userspec=65534:65534 --groups= "$0" /bin/sh -ec "cd; $1"
"""


class BareRoot:
    def __init__(self, path):
        self.path = path
        self.home = path / "home/a user"  # a space in the path has broken many a wrapper

    def with_only_python(self):
        """Python and a shell from this machine, and the libraries that they need. It has no other program."""
        version = Path("/usr/bin/python3").resolve().name
        shutil.copytree(
            f"/usr/lib/{version}", self.path / f"usr/lib/{version}", ignore_dangling_symlinks=True
        )
        shutil.copytree("/usr/share/python-wheels", self.path / "usr/share/python-wheels")
        programs = ["/bin/sh", "/usr/bin/python3"]
        modules = Path(f"/usr/lib/{version}/lib-dynload").glob("*.so")
        needed = subprocess.check_output(["ldd", *programs, *modules], text=True)
        rest_of_glibc = [
            f"/lib/x86_64-linux-gnu/{name}" for name in ("libpthread.so.0", "libdl.so.2", "librt.so.1")
        ]
        self.copy_in(*programs, *rest_of_glibc, *re.findall(r"(/\S+) \(0x", needed))
        return self

    def with_debian(self, release):
        """The least that Debian installs, and Python. NumPy counts on the machine having libstdc++."""
        command = [
            "mmdebstrap",
            "--quiet",
            "--variant=essential",
            "--include=python3-venv,libstdc++6",
            release,
            self.path,
        ]
        subprocess.run(command, check=True)
        self.copy_in(*filter(os.path.exists, NETWORK_FILES))
        return self

    def copy_in(self, *files):
        for file in files:
            target = self.path / file.lstrip("/")
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, target)

    def give_user(self, *files):
        for folder in ("proc", "dev", "tmp", self.home):
            (self.path / folder).mkdir(parents=True, exist_ok=True)
        self.path.chmod(0o755)
        (self.path / "tmp").chmod(0o1777)
        os.chown(self.home, NOBODY, NOBODY)
        for file in files:
            shutil.copy(file, self.home)

    def run(self, script, **variables):
        """Runs shell commands as the user, at home, and returns what they print."""
        for_pip = {name: value for name, value in os.environ.items() if re.match("(?i)pip_|.*_proxy$", name)}
        for_pip.pop("PIP_FIND_LINKS", None)
        home = f"/{self.home.relative_to(self.path)}"
        done = subprocess.run(
            ["unshare", "--mount", "sh", "-ec", ENTER, self.path, script],
            env={"HOME": home, "PATH": "/usr/sbin:/usr/bin:/sbin:/bin", **for_pip, **variables},
            capture_output=True,
            text=True,
            timeout=2 * PATIENCE_S,
        )
        assert done.returncode == 0, f"{script}\n{done.stdout}\n{done.stderr}"
        return done.stdout
