# Models in Python

## The problem

Tried as a lab would, halo kept its promises and was still a tool for the lab's one C++ programmer. And plain C++ can be impure in ways that halo cannot see, where a checked part of Python is pure by construction.
A prototype showed that ordinary Python can be translated to the public C++ API, with the digests of the C++ originals. [docs/python.md](../docs/python.md) is the language as it stands.

## The contract

**A translated run has the bits that CPython gives, or it is refused, or it fails.** `halosim.lang.interpret` defines "CPython gives".

- Where CPython raises, the run fails. The reverse need not hold: a run also fails if an int outgrows 64 bits, or is compared with a float beyond 2^53.
- A refusal is always allowed, so whatever the random programs cannot cover is refused. It names the Python line, and says what to write.
- Globals and class attributes are read once, at translation. No code of the user's runs then, but special methods of constants, such as `==`.
- The C++ has one effect in each statement, so no compiler can reorder draws. It includes only public headers. Its Python arithmetic (`support.hpp`) is copied into it.
- The C++ depends on no path, and not on the version of Python: 3.9 to 3.13 gave the same text for `cortex` and for a random model.

## The design

| Part | Is | May use |
| --- | --- | --- |
| `halosim/lang/*.py` | What a model imports. Each method that is marked `@bound` is the editor's help, the binding and the meaning under CPython | |
| `lang/oracle/` | A step as [semantics.md](../docs/semantics.md) defines it | The above |
| `lang/translator/` | Runs the model's functions on descriptions of values, inlining every call. Its `__init__.py` is the map | The above, but only names and annotations of bound methods |
| `share/halo/translate.py`, `src/model/python.cpp` | A `.py` file as a MODEL, in `resolve_model` | halo's own copy of `halosim`, in `lib/halo/python`. No package |
| `halo/names.hpp`, `halo/lanes/forms.hpp` | The two things that a generated model needs and the API lacked. Stored runs use them, so they must stay | |

The oracle and the translator share the reader of annotations, and the classes `f32` and `Vec3`, with which constants are folded. The shipped models' digests check those.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Names that C++ cannot have | Refuse them, as the prototype did; change the macros of `fields.hpp`; **prefix every name, and rename the schema in `setup`** | No list of keywords covers macros such as `errno` and `linux`. The macros would rebuild everything |
| Fields that are lists | `Array[f32, 6]`; **`list[f32] = [0] * 6`** | No type checker accepts a number as a type's argument |
| An edit after the import | Compare times; translate bytecode; **keep each class's text as it is defined, and compare each function's code object with what that text compiles to** | Bytecode changes with each version. A notebook compiles statement by statement, so both ways are tried |
| A run's identity | The Python files; **the C++, which ends with the Python as a comment** | A file, its class in a script, and the same cells in a later session then make one run. The `.py` files are stored too, but only so that `resume` notices an edit |
| Two forms of a rule | The prototype asked a number's type, which a model must not do; **`lanes::in_two_forms`** | |
| The order of message types | That of first use; **by name** | The digest depends on it, and must not depend on the translator's order of work |
| A record made in a branch or a loop | The prototype moved its declaration when it escaped; **declare all at the top, and reset** | One of the prototype's two wrong answers was here |

Reading the prototype against CPython showed more ways to a wrong answer. Each is now right or refused, and has a form among the random programs or a row in `test_translated_mistakes.py`. They were found by reading, and not run in the prototype.

- `enumerate` and `zip` read a list before the loop that changed it, and `self.parts = [self.parts[1], self.parts[0]]` overwrote what it had yet to read.
- An attribute that `setup` set on only one path read as 0. One that held a float and then an int stayed a float.
- A list compared equal to a tuple, and `+=` on a list did not change its other names.
- A kind that defined its own `uniform` changed `jitter` under CPython only.
- A `cached_property` counted as true, and an enum's own `__bool__` was ignored.
- On lanes, a bad range of a list of neighbours that was not read did not fail.

**A wrong guess of our own:** bounds were read with `getattr(value, "low", value)`, which is wrong for an enum with a member named `low`. We found it by reading. The random models' enum now has one.

## The tests

`test_translated_programs.py` writes models from the forms in `tests/system/python_models/*.txt`. Each has 20 random functions.

- **Coverage is measured, not listed.** The test traces the translator over the two seeds of every run, and fails if a line that does not refuse has not run, or if an entry of its tables is unused. It has so failed for `continue` and for `raise`.
- Nothing is filtered out: a program that is refused, or that fails, fails the test. That found `if a and (b := c)` to be refused.
- **Dealing forms at random was too weak.** Two of the first twelve planted bugs survived, since a form that is dealt once mostly lands in a branch that few agents take. Each model now also has half of all forms at the top of a rule, with operands that vary. All 16 are then caught.
- A planted bug is compiled by hand at `-O0`: 9 s of a core without lanes and 15 s with, where `halo compile` took 60 and 90.
- Of 25 further seeds, built in that way with lanes, 22 equalled CPython in the reference and in a run. The other three were not run, since g++ warned of `i <= i`, which is now folded. Seed 1 also agreed with clang++.
- All `test_translated_*.py` together took 810 s of processor time on a crowded machine, without those marked `long`.

## To extend it

| To add | Do |
| --- | --- |
| A member of the API with plain arguments | Write the method with `@bound`, and its meaning in `oracle/`. Add a form, and take it off the list in `test_translated_bindings.py` |
| One that takes kinds, or gives agents | The same, and a function in `SPECIAL` of `translator/bindings.py` |
| A function | An entry in `FUNCTIONS` of `translator/functions.py`, and a form |
| A statement or an expression | An entry in `STATEMENTS` or `EXPRESSIONS`, and a form |

A new form deals all others anew, so the coverage test may then ask for something else. Give that a form which nests nothing, so that the sweep has it.

## What is left

These can be done side by side, except where one names another.

| | Left | Where to begin |
| --- | --- | --- |
| 1 | Substances, reactions, meters and holds | Their bindings are plain, but the oracle has no solver. Have the C++ reference's solver serve it, as `maths.py` has `halo::exp` do, so that no logic is written twice. Untried |
| 2 | `integrate`, and the cell and neurite libraries; then `spheroid` in Python | They need fields of C++ types, and callbacks within a rule. `calls.callback` serves only `setup`. The oracle must call the C++, which needs 1 |
| 3 | Tables and images as parameters, `Places`, units, `sub_steps` of a grid, `steps_since`, `sum_or_nan`, a link that may break | `test_translated_bindings.py` lists the methods and headers, but not members of settings or free functions. `steps_since` needs a value that is a number or None |
| 4 | Nodes time both forms of a rule, and keep the faster | `lanes::in_two_forms` gives them both. Until then lanes are used wherever they can be. In the prototype they slowed `epidemic` by a third |
| 5 | Speed: 90% of the shipped models', benchmarks, and Mesa beside it | **Nothing has been timed.** The prototype had 84 to 96% for `cortex` |
| 6 | Under 4 s from an edit to a step | One pass at `-O1`, without lanes or the checks of purity |
| 7 | A hint for a loop that could be a pair sum, and a note of what keeps a rule off the lanes | `RuleForm.leave` knows the line. `BuiltModel::warnings` can carry it |
| 8 | `halo check` compares with CPython, and a command runs a file under it | The oracle's digest is in the tests, since it needs libxxhash |
| 9 | `print` in a translated run | It is refused. It needs Python's text for floats, and a test that compares the output |
| 10 | Errors that name no Python line | A term that fails names only the `self.sum` that reads it. A move that is too long, or NaN, is found after the rule, and names only the agent |
| 11 | Any edit of a file makes another model, also of the `halosim.run(...)` at the end of a script | Store only the statements that were used, with lines counted from those |
| 12 | `resume` does not notice an edit if the run began from a class; a file that gives only constants is not stored | Their values are in the C++, so no result is in doubt |
| 13 | Constants that are dictionaries, NumPy's numbers or records; tuples that a loop carries; `other.offset` has the type `Any` for editors | All but the last are refused |
| 14 | The README and the tutorial in Python, a page for users of Mesa, two real examples, promises, and a test by someone with only the manual | |
| 15 | The wheel and the tarball, and `halo job`, have not been run with a Python model | `test_package.py`. Both take `lib/halo/python` from the installation |
| 16 | A campaign of 2,000 random models; rules that fail among them; AVX2 as well as this machine's widest vectors | `HALO_LONG=1` runs 100 seeds. Failures are tested only by hand, in 16 cases |
