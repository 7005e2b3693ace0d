"""A table that is compiled in is refused if C++ would misread it."""

from harness import halo
from small_model import write_model


def test_a_number_with_a_leading_zero_is_refused_with_its_line(tmp_path):
    source = write_model(tmp_path, head='constexpr double hours[] = {\n#include "hours.csv"\n};')
    (tmp_path / "hours.csv").write_bytes(b"\xef\xbb\xbf006,\r\n060,\r\n")
    for compiler in ("g++", "clang++"):
        refused = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
        assert "hours.csv:2, C++ would read 060 as an octal number" in refused
