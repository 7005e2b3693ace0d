# The translator takes only what it models

## The problem

Independent tests broke P104 in a dozen ways with exit code 0. The arithmetic held in all of them. What broke was Python's model of objects: `frozen` passed on any object that it did not know,
and the rest of the translator took that for the nearest thing that it did know. Our own tests could not see this. Their frame had one named tuple, and their judge, the oracle, shares the reader of classes.

## The design

Every object that a model reads comes through `constants.frozen`, which goes by exact type. What it does not know becomes `Unusable`.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When to refuse an unknown object | As its container is read; **as it is itself read** | `CONFIG["rate"]` must work although `CONFIG["out"]` is a `Path` |
| Objects of the user's classes | Only named tuples and dataclasses; **any class on `object` or `tuple` whose special methods are on a list** | It is the special methods that a translation misses, and not the decorator. The list has those that make an object and, unless it is a tuple, operators, which are refused where they are used |
| NumPy's numbers | Refuse them; convert them, and guard the whole model, as before; **mark each value as NumPy's on no, some or all paths** | The manual offers them. The guard refused sound models and missed others. Constants stay NumPy's own objects, so NumPy itself folds them |
| A member of the model that holds both sorts | Refuse it; **translate again, with that member marked from the start** | `self.total = 0.0` and then `+= weight` is plain use, and a loop or a callback may have read it already |
| A division of NumPy's by zero in `rates` | Fail; **give infinity if the number is NumPy's on all paths, and fail if only on some** | The solver asks at 0 on purpose, so to fail would refuse each Hill term |

The five models in `tests/system/python_models` translate to the same bytes as with 0.4.0. That matters, since a stored run is compared with its file by that text.

## The tests

`objects.txt` has functions that use nothing of halosim. Another process calls them, and asserts that it has not imported halosim. One list must be accepted, and one refused.
Random expressions over Python's and NumPy's numbers are not filtered: each must have Python's value, or be refused, or fail. Each run of the tests has 400 of them.
They do not cover `f32`, vectors or a model's own classes, which need halosim. Inheritance is tested only by hand-written cases.

The translator's modules still import each other. `constants.py` imports none of those.
