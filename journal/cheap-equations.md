# Cheap equations inside a cell

**The problem.** `integrate` took 95% of a new model's time. Three genes that are not stiff cost 150 calls of the rates and 10 µs, where SciPy needs 20 calls.
Ten sub-steps were forced so that no pulse is missed, and each was searched for a pole. It did not compile on lanes.

**The design.** A call first tries a *short way*: Dormand and Prince's method with sub-steps of any length, and no search. It takes a sub-step only if the rates are known to be smooth in a box around it.
If it cannot get to the end in 128 tries, the call starts again on the old, *long way*. So whatever is stiff or rough gets the old answer.

- A *formula* is also called with intervals, once for each sub-step. Each operation tests its own operands: a divisor stays within a factor of 3, a condition does not turn, the argument of `exp` sweeps at most 2. No width of a pole is too small for that.
- For other rates, `smooth` bounds are the user's word for the same. A bound is then treated as a divisor, since a pole may lie there.
- The short way is one text for `double` and for lanes. Each lane has its own sub-steps under a mask, so the bits are equal. A lane that gives up is run again singly.

The box holds the stages and the cubic through both ends, with a margin. That is not a proof that it holds the solution: Picard's enclosure is one, but it fails for any sub-step longer than the fastest decay, which here is a fifth of the duration.

## Options

| Option | Result |
| --- | --- |
| Call 0.3.0's generic lambdas with intervals | Not built. `std::max(0.0, y[0])` or `std::array{y[0], 1.0}` would be a hard error, which C++ cannot try and take back. So a formula has a second parameter |
| Treat a lambda of one parameter as a formula on lanes | Not built. One text would have other bits than in a plain rule. It is refused, with the form to write |
| `smooth` only skips the search, as before | 70 calls, twice as fast |
| `smooth` takes the short way, but not from a bound | 7 times as fast. The first step, from levels of 0, took 429 calls |
| And it may leave a bound if the error is 75 times below its aim | 162 calls in that step, and 16 times as fast. A jump at the first stage has 75 times the error that is estimated |
| A formula | 22 times as fast |
| On lanes, with the box widened by masked assignments at each stage | 0.22 µs for a cell, with AVX2 |
| With the box built once from the stages | 0.18 µs |
| One copy of the formula for all stages, in place of seven | The same speed. A test model compiled in 54 processor seconds for 73, on a busy machine |

Those figures are from single runs on a busy machine.

## Figures

The three genes, in 10,000 cells for 40 steps, with `halo observe` on one thread. The versions ran in turn on a busy machine with AVX2. The times include the start of the process.
The error is the protein's largest in any step, as a share of SciPy's answer at a tolerance of 10^-13.

| | Processor seconds, four times | Error |
| --- | --- | --- |
| 0.3.0 | 3.87, 4.08, 4.27, 4.06 | 2.4 · 10^-7 |
| The same text now | 4.02, 3.37, 3.20, 3.11 | 2.4 · 10^-7 |
| With `smooth` bounds | 0.334, 0.267, 0.226, 0.336 | 1.5 · 10^-7 |
| With those, on lanes, in an earlier series | 0.144, 0.176, 0.147 | 1.5 · 10^-7 |
| A formula | 0.237, 0.185, 0.216, 0.196 | 1.5 · 10^-7 |
| A formula on lanes | 0.126, 0.124, 0.127, 0.127 | 1.5 · 10^-7 |

The unchanged text was at first 7% slower than in 0.3.0. A profile put that in the new stages and in the search, but showed a larger cost in both versions: the state was stored number by number and at once copied in pairs, which stalls the processor.
Three arrays are now built in place, and one is no longer passed by value. The bits are the same. To build all in place gained no more, and compiled slower.

## Wrong answers and failures of the long way

We drew equations with the stop (1 - *x* - *y*) / (*K* + 1 - *x* - *y*), *K* from 10^-13 to 10^-10, in which *y* decays at up to 100. One in six was wrong in silence, far more than the 3 in 2,700 that we knew of.

| | Wrong |
| --- | --- |
| Before | 94 of 600 |
| A move to a balance counts as error for every variable that it takes along. It had thrown *x* by 172 | 57 of 600 |
| And *y* is no longer taken for narrow because *x*'s rate needs a short nudge | 447 of 3,000 |
| And the way that is searched ends where *y* is put back on 0 | 447 of 3,000. The search moves *x* to its balance, and so hid the pole. Taken back |
| The landing on 0 is searched by itself | 68 of 3,000. The noise that a narrow variable is allowed hid the pole |
| And a landing must leave each narrow variable in balance | 0 of 3,000 |

The main cause was the landing: *y* ended at -10^-11, was put on 0, and that took the sum over the pole. Now every change of the state is either searched or charged as error.

- With bounds, 22 of 1,000 of those took over 2 million calls. Within 10^-12 of a bound, the fall to 0 there still passed for the balance. A balance before the bound now comes first, and 0 of 1,500 fail.
- Two smooth equations failed, since their rounding error passed for spikes. A leap now counts only if it could move its variable by a thousandth of the tolerance.
- To compare with 0.3.0 we drew 4,800 equations of eight forms. That showed an unknown wrong answer, in both: 64 of 600 poles in a rising rate were passed, with *K* up to 3 · 10^-8. The pole's flank cancels the rise, which passed for the stairs of a `float`.
  A limit on the length of stairs left 31. To ask for stairs in three places leaves 1, at 3 · 10^-14.

**Still wrong for rates that are no formula, as in 0.3.0.** Of 600 each: 169 notches abs(1 - *x*) / (*K* + abs(1 - *x*)), with *K* up to 2 · 10^-6; 2 dips below 10^-11; 1 moving pole at 10^-14; and 3 triangular pulses by over 0.5%.

## Intervals on the long way

A formula's intervals refused those sub-steps, but the long way then took them on samples alone. To refuse every rough sub-step there cannot work, since a variable that rests at a pole is always in a rough box.
So the way is halved wherever intervals do not clear it, for two purposes.

- **A kink.** The sub-step ends just behind the first place that stays rough in 2^-13 of the way. The worst error of a triangular pulse fell from 1.2% to below 10^-4.
- **A dip.** One variable is moved alone. If it would pass a place where it has under half of its speed at both ends, the sub-step is refused. The place must be there for the other variables' old and new values, or a notch that overtakes the variable could never be passed.

| Of 1,800 stops of 60 forms, with *K* from 10^-12 to 10^-2 | Passed | What else |
| --- | --- | --- |
| 0.3.0 | 681 | Formulas were at first no better |
| With 256 halvings | 133 | The flank of exp(-*x*²) used them up, and a variable at its balance was not looked at |
| With 2,048, and the rates' rounding error allowed for | 149 | That allowance hid the tip of a notch |
| With that allowance only at a balance | 0 | A variable hovered a few digits before a tip, for up to 10^8 calls |
| And held where it is, if a stop is within 2^-40 | 0 | Nearly none failed. Taken back: the other rates would still get the flow that the stop should end |
| And put on the tip, with the other rates' difference as error | 1, at 4 · 10^-12 | 40,000 calls. 130 more than in 0.3.0 fail or need over a million calls, most with level sides and *K* below 10^-6 |


**Lines.** About 850 are added to the headers, and 60 deleted.

**On a quiet machine,** 34a2929e against 03559665, in turn, by the clock of the whole command: 100 steps of the three genes on one core. 0.3.0 took 9.23, 9.38 and 9.18 s. The same text now takes 7.39, 7.35 and 7.30, with the same bits.
A formula takes 0.49, 0.49 and 0.48, which is 19 times as fast, and on lanes 0.35, 0.33 and 0.33. That is 27 to 28 times, so **the aim of 30 on lanes is missed** once the command's start is counted.
