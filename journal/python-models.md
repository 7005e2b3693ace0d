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

[The allow-list](python-allow-list.md) and [the hand-over](python-handover.md) have since replaced what this says of NumPy's constants and of a run's identity.

## The design

| Part | Is | May use |
| --- | --- | --- |
| `halosim/lang/*.py` | What a model imports. Each method that is marked `@bound` is the editor's help, the binding and the meaning under CPython | |
| `lang/oracle/` | A step as [semantics.md](../docs/semantics.md) defines it | The above |
| `lang/translator/` | Runs the model's functions on descriptions of values, inlining every call. Its `__init__.py` is the map | The above, but only names and annotations of bound methods |
| `lang/cell.py`, `equations.py`, `images.py`, `native.py` | Declarations of the C++ libraries, and the calls of that same C++ from CPython | halo's headers, and its compiler |
| `halo serve-oracle` | The reference's solver of substances and the digest's hash, for CPython, over a pipe | `src/reference` |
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
| A name for a list or a record whose field is then replaced | Let it show the new value, as at first; copy the old one aside; **refuse its next use** | The first was a wrong answer that the oracle shared, since it too overwrote in place. A copy would have to follow each branch and each index that varies. The oracle now replaces, as Python does |
| A record made in a branch or a loop | The prototype moved its declaration when it escaped; **declare all at the top, and reset** | One of the prototype's two wrong answers was here |

Reading the prototype against CPython showed more ways to a wrong answer. Each is now right or refused, and has a form among the random programs or a row in `test_translated_mistakes.py`. They were found by reading, and not run in the prototype.

- `enumerate` and `zip` read a list before the loop that changed it, and `self.parts = [self.parts[1], self.parts[0]]` overwrote what it had yet to read.
- An attribute that `setup` set on only one path read as 0. One that held a float and then an int stayed a float.
- A list compared equal to a tuple, and `+=` on a list did not change its other names.
- A kind that defined its own `uniform` changed `jitter` under CPython only.
- A `cached_property` counted as true, and an enum's own `__bool__` was ignored.
- On lanes, a bad range of a list of neighbours that was not read did not fail.

**A wrong guess of our own:** bounds were read with `getattr(value, "low", value)`, which is wrong for an enum with a member named `low`. We found it by reading. The random models' enum now has one.

## Substances and libraries under CPython

Their logic is to be written once, in C++, and yet CPython must run a model that uses them, or that model has no oracle and no `pdb`.

| For | Options | Chosen, and why |
| --- | --- | --- |
| The solver | Write multigrid again in Python; a shared library of the reference; **a hidden command, over a pipe** | The wheel has one static program. A library would have to be packaged, with all that it links |
| The cell library | Translate a Python copy of it; pass calls through with no oracle; **compile the real headers against a specialisation of `halo::Agent` that asks Python** | No equation is repeated. One declaration in `cell.py` gives the editor's help, the translator's call and the oracle's. Only the defaults are there twice, and a test compares them |
| Settings that C++ changes, as `Mechanics::add` does | Mutable records; **methods that give a changed copy** | Two names for one object would mean one thing in Python and another in C++. To drop the copy is refused |
| A division by zero in `rates` | Fail; **all rates are NaN** | The solver asks at 0 on purpose, and C++ gives NaN there |
| NumPy's constants | Refuse them; convert them; **convert `float64` and `int64`, and refuse sums of bools, and ints beyond 2^63, in such a model** | CPython keeps NumPy's types, whose `True + True` is `True`. An array is not made a tuple, since `2 * array` would then repeat it |
| `print` in a run | Refuse it; print from C++; **evaluate its arguments, print nothing, and say so** | A refusal would stop `halo check` before CPython. Its arguments may draw |

The oracle and the translation share the libraries' C++, so a mistake in a library is for its own tests to find. What they compare is all that leads there: arguments, their order, draws and stores.
`spheroid` in Python has the shipped digest both translated and under CPython.

**What failed:** the pipe first used `stdout`, which halo diverts while a model's function runs, so both ends waited for ever.

## Speed

[docs/python.md](../docs/python.md#speed) has the figures. They are single runs on a machine with three times as much work as cores, so differences below a twentieth are noise.

| Change | Model | Processor time for an update, over that of the C++ |
| --- | --- | --- |
| Lanes wherever they can be | `epidemic` | 1.28 |
| **A rule that searches, with fewer than 8 operations, stays off them** | `epidemic` | 1.05 |
| Lanes wherever they can be | `cortex` | 1.32 |
| The same rule, which takes its signals off them | `cortex` | 1.31 and 1.36 |
| With it, `leave_lanes` for the growth cones, as the C++ has `rarely` | `cortex` | 1.38 |
| With both, **a name in place of each copy whose source does not change** | `cortex` | 1.11 |
| With all three, `[[gnu::uninitialized]]` on each constant. Not kept | `cortex` | 1.10 |

**A wrong guess:** we took the growth cones for the whole gap. Taking them off the lanes made the engine's loads and stores as cheap as for the C++, but the rule's own code then took three times as long as that of the C++.
Its hottest instructions cleared temporaries: a model is built to zero every variable, and a vector on lanes has 384 bytes. The names were not measured without `leave_lanes`.

**Timing both forms on the nodes was not built.** A kind on lanes has another layout of its columns, so a node cannot turn from one form to the other between steps. The count of operations is a guess that one model has tested.

Mesa did not finish three steps of 100,000 people in six minutes.

## The tests

`test_translated_programs.py` writes models from the forms in `tests/system/python_models/*.txt`. Each has 20 random functions.

- **Coverage is measured, not listed.** The test traces the translator over the two seeds of every run, and fails if a line that does not refuse has not run, or if an entry of its tables is unused. It has so failed for `continue` and for `raise`.
- `tissue.txt` is a second frame, for substances, equations, containers and the cell library. Its statements are fixed, and only its expressions are random. No bug has been planted for it.
- Nothing is filtered out: a program that is refused, or that fails, fails the test. That found `if a and (b := c)` to be refused.
- **Dealing forms at random was too weak.** Two of the first twelve planted bugs survived, since a form that is dealt once mostly lands in a branch that few agents take. Each model now also has half of all forms at the top of a rule, with operands that vary. All 16 were then caught.
- A planted bug is compiled by hand at `-O0`: 9 s of a core without lanes and 15 s with, where `halo compile` took 60 and 90.
- Of 25 further seeds, built in that way with lanes, 22 equalled CPython in the reference and in a run. The other three were not run, since g++ warned of `i <= i`, which is now folded. Seed 1 also agreed with clang++.
- All `test_translated_*.py` together took 810 s of processor time on a crowded machine, without those marked `long`.

## To extend it

| To add | Do |
| --- | --- |
| A member of the API with plain arguments | Write the method with `@bound`, and its meaning in `oracle/`. Add a form, and take it off the list in `test_translated_bindings.py` |
| A function of the cell library | Declare it in `cell.py`, and call it in `tissue.txt`. If it uses a new member of `Agent`, add that to `oracle/library.hpp` |
| One that takes kinds, or gives agents | The same, and a function in `SPECIAL` of `translator/bindings.py` |
| A function | An entry in `FUNCTIONS` of `translator/functions.py`, and a form |
| A statement or an expression | An entry in `STATEMENTS` or `EXPRESSIONS`, and a form |

A new form deals all others anew, so the coverage test may then ask for something else. Give that a form which nests nothing, so that the sweep has it.

## What is left

| | Left | Where to begin |
| --- | --- | --- |
| 1 | The neurite library | As `cell.py`. Its `Mechanics` is a template of two kinds, and follows links, so `oracle/library.hpp` needs two stand-in kinds, `follow`, extents and subpopulations |
| 2 | `integrate` uses the form with one parameter, which is up to 20 times as slow as a formula, and takes the rule off the lanes | A formula is also called with intervals, which the oracle's `rates` would have to take |
| 3 | `Places`, `Plot::indices`, `sum_or_nan`, a link that may break, `Bounds::smooth`, `swallow`, forces of one's own in `Mechanics`, and ranges of a table's columns | `test_translated_bindings.py` lists the methods and headers, but not members of settings or free functions |
| 4 | Nodes time both forms of a rule, and keep the faster | It needs a kind's columns to be laid out anew during a run. Until then the translator guesses |
| 5 | `cortex` is only just at 90%, by one run, and with a hint in its text. No figure is from a quiet machine | On lanes each read through a link tests again that it exists |
| 6 | Under 4 s from an edit to a step | It takes 6 s on a crowded machine, and 9 s of processor time. One pass at `-O1`, without lanes or the checks of purity |
| 7 | A hint for a loop that could be a pair sum, and a note of what keeps a rule off the lanes | `RuleForm.leave` knows the line, and `Translation.notes` can carry it |
| 8 | Done: `halo check` gives tables and images to CPython | [The hand-over](python-handover.md) |
| 9 | Errors that name no Python line | A term that fails names only the `self.sum` that reads it. A move that is too long, or NaN, is found after the rule, and names only the agent. Refusals of a substance's settings are in the words of C++ |
| 10 | Done: an edit that leaves the translation alone makes no other model | The same |
| 11 | `resume` does not notice an edit of data that a class's module has read | The same |
| 12 | Constants that are records, and tuples that a loop carries, are refused. `other.offset` has the type `Any` for editors | |
| 13 | What [a tester with only the manual](independent-tests.md#an-independent-test-of-models-in-python) wrote first, and is still refused: `**` of a float, in 5 of 11 models; a filtered list of neighbours; `enumerate` and `sorted` of neighbours; a tuple as a key; a test that chooses an observable; a dictionary that `setup` fills in a loop; a field that may be `None`; a reply to a sender's id | `x ** 2` is the C library's `pow` in CPython, which is not promised to equal `x * x`. To accept it the oracle must rewrite the model's code. A filtered list could be a `Neighbours` with a test |
| 14 | A campaign of 2,000 random models; rules that fail among them; AVX2 as well as this machine's widest vectors; planted bugs for `tissue.txt` | `HALO_LONG=1` runs 100 seeds, and 20 tissues. Failures are tested only by hand, in 19 cases |
