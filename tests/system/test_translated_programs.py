"""Random programs have CPython's bits when translated, cover all that is accepted, and catch bugs."""

import ast
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import halosim
from halosim import lang
from halosim.lang.binding import BINDINGS, LIBRARY
from halosim.lang.translator import bindings, expressions, functions, libraries, reductions, statements
from harness import BUILD, HALO, ROOT, Scenario, halo
from python_models.digests import by_cpython, by_halo, load, results_of
from python_models.plain_programs import FORMS, Probes
from python_models.random_programs import model_text, tissue_text

SEEDS = (1, 2)
STEPS = 9  # but the model ends the run after five
PACKAGE = Path(lang.__file__).parent


@pytest.fixture(autouse=True)
def own_halo(monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))


def written(seed, folder, text=model_text):
    folder.mkdir(parents=True, exist_ok=True)
    (path := folder / f"random{seed}.py").write_text(text(seed))
    return load(path)


def running(folder):
    return ("run", "--dir", folder / "run", "--overwrite", "--threads", 1)


@pytest.mark.parametrize("form", ["RandomModel", "WithoutLanes"])
@pytest.mark.parametrize(
    "seed", [*SEEDS, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(3, 103))]
)
def test_a_random_model_has_the_results_that_cpython_gives(seed, form, run_dir):
    module = written(seed, run_dir)
    text = lang.translate(getattr(module, form)).cpp
    assert ("in_two_forms" in text, "lanes::term<" in text) == (form == "RandomModel",) * 2
    (source := run_dir / "model.cpp").write_text(text)
    assert halo("compile", source, "--out", run_dir / "model.so").errors == ""  # not even a warning
    scenario = Scenario(run_dir / "model.so", STEPS)
    expected = by_cpython(module.RandomModel, scenario)
    assert by_halo(scenario, "reference") == expected
    assert by_halo(scenario, *running(run_dir)) == expected
    assert by_halo(scenario, *running(run_dir), "--nodes", 2) == expected
    rows = lang.interpret(module.RandomModel, seed=1, steps=STEPS).events["py_Part"]
    recorded = halosim.open_run(run_dir / "run").table("py_Part")
    assert sorted(zip(recorded["step"], recorded["weight"], strict=True)) == sorted(
        (step, float(row.weight)) for step, _, row in rows
    )


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 22))])
def test_a_random_tissue_has_the_results_that_cpython_gives(seed, run_dir):
    model = written(seed, run_dir, tissue_text).Tissue
    text = lang.translate(model).cpp
    assert "in_two_forms" in text
    (source := run_dir / "model.cpp").write_text(text)
    assert halo("compile", source, "--out", run_dir / "model.so").errors == ""
    np.save(run_dir / "mask.npy", mask := np.random.default_rng(seed).integers(0, 3, (5, 4, 3)))
    (run_dir / "doses.csv").write_text("level,step,stage\n2.5,0,high\n0,2,young\n7,3,old\n")
    doses = pd.read_csv(run_dir / "doses.csv")
    scenario, given = Scenario(run_dir / "model.so", STEPS), ["--set", f"mask=@{run_dir}/mask.npy"]
    assert by_halo(scenario, "reference", *given) == by_cpython(model, scenario, mask=mask)
    given += ["--set", f"doses=@{run_dir}/doses.csv"]
    expected = by_cpython(model, scenario, mask=mask, doses=doses)
    assert by_halo(scenario, *running(run_dir), *given, "--nodes", 2) == expected


def refusing_lines(tree):
    """Those of branches that end by refusing the model, and of functions that serve only that."""

    def refuses(statement):
        call = getattr(statement, "value", getattr(statement, "exc", None))
        return isinstance(call, ast.Call) and any(
            map(ast.unparse(call.func).__contains__, ("refuse", "Unusable", "ModelError"))
        )

    for node in ast.walk(tree):
        if isinstance(node, ast.ExceptHandler) or getattr(node, "name", "") in (
            "refuse",
            "describe",
            "no_id",
        ):
            yield from range(node.lineno, node.end_lineno + 1)
        elif isinstance(node, ast.If) and refuses(node.body[-1]):
            yield from range(node.lineno, node.body[-1].end_lineno + 1)
        elif isinstance(node, ast.stmt) and refuses(node):
            yield from range(node.lineno, node.end_lineno + 1)


def functions_in(code):
    for each in code.co_consts:
        if isinstance(each, type(code)):
            yield from [each] * bool(each.co_flags & 2)  # not the bodies of classes
            yield from functions_in(each)


def test_the_random_programs_use_everything_that_is_accepted(tmp_path):
    """Each line of the translator that does not refuse has run, and so has each entry of its tables."""
    ran, used = set(), set()
    watched = {
        each.__code__: argument
        for each, argument in [
            (bindings.call, "function"),
            (functions.call, "function"),
            (libraries.call, "function"),
            (reductions.reduce, "function"),
            (expressions.pending, "node"),
            (expressions.sign_of, "operator"),
        ]
    }

    def trace(frame, event, _):
        code = frame.f_code
        if "/lang/translator/" not in code.co_filename:
            return None
        ran.add((code.co_filename, code.co_firstlineno, code.co_name, frame.f_lineno))
        if event == "call" and code in watched:
            given = frame.f_locals[watched[code]]
            used.add(type(given) if isinstance(given, ast.AST) else given)
        return trace

    for seed in SEEDS:
        module, tissue = written(seed, tmp_path), written(seed, tmp_path / "tissue", tissue_text)
        used.update(map(type, ast.walk(ast.parse(model_text(seed) + tissue_text(seed)))))
        sys.settrace(trace)
        try:
            (
                lang.translate(module.RandomModel),
                lang.translate(module.WithoutLanes),
                lang.translate(tissue.Tissue),
            )
        finally:
            sys.settrace(None)
    probes = Probes(FORMS["ACCEPTED"], tmp_path)
    sys.settrace(trace)
    try:
        probes.translated(range(len(probes.forms)))
    finally:
        sys.settrace(None)

    tables = [BINDINGS, LIBRARY, functions.FUNCTIONS, reductions.REDUCTIONS, statements.STATEMENTS]
    missed = [
        str(each)
        for table in (*tables, expressions.EXPRESSIONS, expressions.SIGNS)
        for each in set(table) - used
    ]
    for file in sorted(set((PACKAGE / "translator").glob("*.py")) - {PACKAGE / "translator/sources.py"}):
        text = file.read_text()
        excused = set(refusing_lines(ast.parse(text)))
        for code in functions_in(compile(text, file, "exec")):
            if code.co_name.endswith(("comp>", "genexpr>")):
                continue
            for line in sorted({line for _, _, line in code.co_lines() if line} - excused):
                if (str(file), code.co_firstlineno, code.co_name, line) not in ran:
                    missed.append(f"{file.name}:{line}: {text.splitlines()[line - 1].strip()}")
    assert not missed, "add forms to python_models/grammar.py, or refuse these:\n" + "\n".join(missed)


def test_the_oracle_and_the_translator_use_nothing_of_each_other():
    for file in PACKAGE.rglob("*.py"):
        imports = [each for each in ast.walk(ast.parse(file.read_text())) if isinstance(each, ast.ImportFrom)]
        foreign = "oracle" if file.parent.name == "translator" else "translator"
        assert file == PACKAGE / "__init__.py" or not [each for each in imports if foreign in each.module], (
            file
        )


# The file, what it says, and what a mistake would make of that.
PLANTED = {
    "carried neighbour": ("loops.py", 'f"(*{found.code})", snapshot', "variable.code, snapshot"),
    "carried number": ("loops.py", 'code=t.let(variable.code, "copy", variable).code, ', ""),
    "record in a loop": (
        "places.py",
        '    t.emit(Assign(variable, f"{name}{{}}", f"each({name}{{}})"))\n',
        "",
    ),
    "overlapping store": ("places.py", "in list(leaves(t, place, value)):", "in leaves(t, place, value):"),
    "items read early": (
        "functions.py",
        "return lambda: tuple(read() for read in row)",
        "return (lambda x: lambda: x)(tuple(read() for read in row))",
    ),
    "negative index": ("places.py", 'Pending("+", given, size)', 'Pending("-", -1, given)'),
    "remainder of C++": (
        "support.hpp",
        "return rest != 0 && (rest < 0) != (b < 0) ? rest + b : rest;",
        "return rest;",
    ),
    "rounding of C++": ("support.hpp", "std::abs(away - x) == 0.5 ?", "false ?"),
    "bounds of a mask": (
        "integers.py",
        "low=0, high=mask, whole=whole)\n    return held_as(t, result,",
        "low=0, high=mask // 2, whole=whole)\n    return held_as(t, result,",
    ),
    "comparison by bounds": ("integers.py", "a.high < b.low or", "a.high <= b.low + 1 or"),
    "f32 in double": (
        "arithmetic.py",
        "real(t, each, type_) for each in (a, b))",
        "real(t, each, float) for each in (a, b))",
    ),
    "last of equals": ("reductions.py", 'extreme, "<")', 'extreme, "<=")'),
    "exit on lanes": ("lanes_form.py", "if exits and rest:", "if False:"),
    "else on lanes": (
        "lanes_form.py",
        'self.when(s, f"!{s.condition}", s.no',
        'self.when(s, "each(true)", s.no',
    ),
    "nested mask": ("lanes_form.py", "= {outer} & each(", "= each("),
    "name for what changes": ("lanes_form.py", "if not any(stores.search", "if True or any(stores.search"),
    "loop on lanes": ("lanes_form.py", "self.leave(s, s.has_turns)", "pass"),
}
IN_EVERY_RUN = [
    "none",
    "carried neighbour",
    "record in a loop",
    "overlapping store",
    "exit on lanes",
    "nested mask",
]


@pytest.mark.parametrize(
    "bug",
    [
        *IN_EVERY_RUN,
        *(pytest.param(bug, marks=pytest.mark.long) for bug in PLANTED if bug not in IN_EVERY_RUN),
    ],
)
def test_the_random_programs_catch_a_planted_bug(bug, run_dir):
    file, right, wrong = PLANTED.get(bug, ("lanes_form.py", "NONE", "NONE"))
    target = shutil.copytree(ROOT / "python/halosim", run_dir / "halosim") / "lang/translator" / file
    assert right in target.read_text()
    target.write_text(target.read_text().replace(right, wrong))
    form, is_caught = "RandomModel" if file == "lanes_form.py" else "WithoutLanes", False
    for seed in SEEDS[: 1 if bug == "none" else None]:
        module = written(seed, run_dir)
        script = f"import halosim.lang, random{seed} as m; print(halosim.lang.translate(m.{form}).cpp)"
        text = subprocess.check_output(
            [sys.executable, "-c", script], cwd=run_dir, env=os.environ | {"PYTHONPATH": ""}
        )
        # By hand and without optimising, which takes a sixth of the time.
        flags = "-std=c++20 -w -shared -fPIC -fwrapv -fvisibility=hidden -x c++ - -l:libsleef.so.3"
        plugin = run_dir / f"model{seed}.so"
        subprocess.run(["g++", f"-I{BUILD}/include", *flags.split(), "-o", plugin], input=text, check=True)
        scenario = Scenario(plugin, STEPS)
        outcome = halo(*running(run_dir), *scenario.arguments(), "--json", code=None)
        assert outcome.code in (0, 1), outcome.errors
        if is_caught := outcome.code == 1 or results_of(outcome) != by_cpython(module.RandomModel, scenario):
            break
    assert is_caught == (bug != "none")
