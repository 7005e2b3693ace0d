# Doubt shortens a sub-step

**The problem.** `integrate` gave -4.3 for logistic growth to 0.997, and eight more scripts showed wrong answers or failures. They had one habit in common: a sub-step was taken unless something objected.
An estimate that vanished by chance, a rate that a bound had cut to 0, and a search that could not start or had run out all counted as no objection. The reference shares this code, so no digest showed any of it.

**The design.**

- One loop takes all sub-steps, and one function judges the explicit ones, by three estimates that do not vanish together.
- Sub-steps stay explicit until Hairer and Wanner's test finds them stiff 15 times, or they get on too slowly. They used to turn implicit after about 45 tries, which cost a store under a wave 27 tolerances.
- A bound is an event. The variable is held, and its rate stays under the control of error.
- A formula's intervals hold its values everywhere. A way that they cannot clear is shortened.
- No variable is left on a 0 at which the rates have no value.

## Options

| Option | Result |
| --- | --- |
| Only a tenth of the duration for each sub-step | Not built. The same wild sub-step comes at ten times the rate |
| Two half steps for the error | Not built. It costs 12 more calls, and Simpson's rule costs one |
| Simpson's rule, with half of the tolerance as the aim, as before | Logistic growth: at worst 0.3 tolerances, in 62 calls |
| With the whole tolerance, as on the long way | 0.9 tolerances, in 56 calls. 0.4.0 has 15,479, in 53. Chosen |
| One class for both ways | Not built. The searches branch and recurse, so they cannot run on lanes, and a lane must have the bits of a plain rule. The ways share the loop, the method, its test and the choice of lengths |
| Make a stop that is found a bound | Not built. A second, shorter search for the balance ended the same failures |
| Delete the bridge over a hole | Not built. Goldman's current is only rounding error beside 0, and must be crossed |
| A library | Not tried. CVODE and odeint seek no poles, run on no lanes, and call the machine's own libm |

The headers did not shrink. The searches for poles, balances and traces keep promises of their own, and stay.

## What other solvers say

`tests/system/textbook_answers.py` judges eleven families by closed forms and SciPy's Radau: logistic growth, binding, Michaelis and Menten, a Hill term, a spring, a dose, a store on its bound, a repressilator, an enzyme, the Brusselator and a cascade.
One call in five is stiff, by up to 10^5. The tests keep a seeded sample.

We ran 10 million calls against the closed forms and 50,000 against Radau: the same 2.5 million and 12,500 equations as a formula, as any C++, with `smooth` bounds and from Python. None failed.
That was before the mends of what [the next independent test](bugs/integrate-fails-on-what-a-bound-holds-back.md) found. The error is that of the whole call, in tolerances of one sub-step.

| Worst error | A formula | The other forms |
| --- | --- | --- |
| Logistic growth, binding, Michaelis and Menten, a Hill term | 2.5 | 3.0 |
| An enzyme, the Brusselator, a cascade | 2.0 | 2.0 |
| A store on its bound | 4.5 | 4.5 |
| A spring of up to 16 turns | 13 | 13 |
| A repressilator | 22 | 22 |
| A dose with three kinks | 4.0 | 133 once, and otherwise up to 27 |

## What it cost

Three genes from random levels, for 20 calls of 1 each, in a program of its own on one core of a quiet AMD EPYC. The versions ran in turn, three times.

| | 0.4.0: calls | µs | Now: calls | µs |
| --- | --- | --- | --- | --- |
| A formula | 19 | 0.47, 0.46, 0.47 | 21 | 0.54, 0.46, 0.54 |
| `smooth` bounds, with sub-steps of up to a third | 18 | 0.46, 0.46, 0.46 | 24 | 0.63, 0.61, 0.61 |
| Any C++ | 151 | 7.9, 7.2, 7.3 | 169 | 10.8, 10.0, 8.4 |
| Any C++, with one gene 10,000 times as fast | 976 | 52, 50, 52 | 252 | 21, 20, 19 |

`smooth` bounds have since gone to a quarter, which is 29 calls at least. On lanes, a run of 200,000 calls hid any difference in the noise of its start.
We did not time 0.3.0 again. Its only form, any C++, [took 1.26 times as long as 0.4.0's](cheap-equations.md), which would put it about level with today's.

## What is left

- **A notch with level sides, in rates that are no formula.** Outside the notch such rates are the same doubles as rates without it. Any solver that asks at fewer places than the way has widths of the notch can miss it, and then must give both the same answer.
- **Python's rates are sampled.** To translate them as formulas, their branches would have to become `where`, and CPython would need the same intervals to give the same bits. We did not try that.
- **A formula can cost over twice as much as any C++.** The right answer comes first.
