"""A static's initialiser appends to a global std::vector that rules also read; it is let through, and runs
differ with exit code 0.

Class: wrong answer (release 0.2.0 too; what is left of static_initialiser_may_write_shared_memory.py)
Promise: P82, P1; repeatable.md: "A static's initialiser may change nothing else that is shared", except "a
  static array that is still all zeros"
"""

from _lib import CONTROL, colony, must_fail_or_agree

must_fail_or_agree(
    colony(
        """self->value += markers.size();
    if (self.position().x < 5) {
      static const int code = %s;
      self->value += code;
    }"""
        % ("1" if CONTROL else 'register_marker("left")'),
        setup='register_marker("left");' * CONTROL,
        before="""
std::vector<std::string> markers;
int register_marker(const char* name) { markers.push_back(name); return markers.size(); }""",
    ),
    3,
    "total",
)
