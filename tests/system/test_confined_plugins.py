"""The process in which a reader loads a plug-in of 0.1.0 can reach nothing."""

import subprocess
from pathlib import Path

from harness import HALO

PLUGIN = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>
#define TRY(call) fprintf(stderr, "%s %s\n", (call) < 0 ? "denied" : "allowed", #call)
__attribute__((constructor)) static void probe() {
  TRY(mkdir("made", 0700));
  TRY(open("kept", O_RDONLY));
  TRY(open("made", O_WRONLY | O_CREAT, 0600));
  TRY(truncate("kept", 0));
  TRY(unlink("kept"));
  TRY(socket(AF_INET, SOCK_STREAM, 0));
  TRY(kill(getpid(), 0));
  TRY(execl("/bin/true", "true", NULL));
  TRY(getenv("PATH") ? 0 : -1);
}
"""


def test_its_code_gets_no_file_socket_process_or_variable(tmp_path: Path) -> None:
    library, folder = tmp_path / "probe.so", tmp_path / "folder"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=PLUGIN, text=True, check=True)
    folder.mkdir()
    (folder / "kept").write_text("text")
    with library.open("rb") as plugin:
        said = subprocess.run(
            [HALO, "--read-released-schema"], stdin=plugin, cwd=folder, capture_output=True, check=True
        )
    assert [line.split()[0] for line in said.stderr.splitlines()] == [b"denied"] * 9, said.stderr
    assert b"of no released version" in said.stdout
    assert {file.name: file.read_text() for file in folder.iterdir()} == {"kept": "text"}
