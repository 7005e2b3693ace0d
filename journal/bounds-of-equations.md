# Bounds for the equations inside a cell

**The problem.** A share whose rate is (1 - *x*) / (*K* + 1 - *x*) ran on to 2 and beyond if *K* was below 10^-14. [No sampling finds every pole](bugs/integrate-passes-narrower-poles.md), and 18 fixes had made each call 80 times as slow.
But the user knows the total. A review also saw that the same equation is right for any *K* if the remainder is the variable, since a variable must land on 0 before it changes its sign.

**The design.** `integrate` takes a `Bounds` for each variable, and adds no search. `BoundedRates` wraps the model's rates:

- Within 2^-16 of a bound's size, the distance to that bound is integrated. A sub-step that leaps over a bound from farther away is halved.
- The model still sees doubles, so the rates go in a straight line from one double to the next. That line has the balance even if *K* is 10^-30, and gives every other variable the right share of the flow. To clamp the variable would keep the bound too, but whatever feeds it would go on losing mass. We did not build that.
- On a bound, a rate that leads outwards is 0.

**Bounds do not end the search.** The review proposed that. But a pole can lie between the bounds, as that of 1 - *x* - *y* does, and a user who added a lower bound of 0 would then lose an answer that was right.
So the user must also say `smooth`, of every variable. Even then a stiff sub-step beside a bound is searched, since that search is what makes the Jacobian careful.

## What went wrong on the way

| First try | How it showed | Now |
| --- | --- | --- |
| The distance was integrated within a quarter of the bound | 12 of 100 plain stiff bindings failed, after up to 9 million calls. We think that the model's rounding, beside a distance that has more digits, passed for spikes | Within 2^-16: none fails, and the mean is 1,145 calls, for 669 without bounds |
| Nothing told a resting variable that its rate had turned inwards | The Jacobian kept the steep slope, and 1 of 100 failed after 76 million calls | `leaves_bound`: 41,000 calls |
| A bound of 0 needs no straight line, since doubles are dense there | About 1 in 100 chains of three empty stores failed. The search for a balance resolves only 10^-24 | A line over 2^-30 of the absolute tolerance, if the rate leaps there. None of 3,300 fails, and an empty store takes 14,000 calls for 82,000 |
| Only the end of a sub-step was tested against the bounds | An independent test drove a variable by a wave that passes the bound by up to 5%. In 1,802 of 3,000 calls the error was over 100 tolerances, and at worst 5,000: the variable had passed the bound and come back between two stages | `time_to_turn` ends the sub-step where the rate turns. With only a trial's height as the test, 14 stayed wrong, since a stage beyond the bound spoils that trial; so its error counts too. None of 42,000 is now off by over 2.1 tolerances |
| Every call went through the wrapper's clamps | The network below took 6.7 s for 4.2 | Clear of the bounds, the model is called directly |

## A stop that moves

An independent test found that 26 of 150 stiff calls with the factor (1 - *x* - *y*) / (*K* + 1 - *x* - *y*) failed with bounds of 0 and 1. We drew 1,200 such equations of four forms, with *K* from 10^-13 to 10^-2, and compared them with SciPy's LSODA on the remainder.
Then we drew 1,500 of the form in which both shares fill the total and decay, and checked only that the sum stays at 1.

| | Of 1,200: fail; wrong in silence | Mean calls | Of 1,500: wrong in silence |
| --- | --- | --- | --- |
| No bounds, as in 0.3.0 | 0; 6 | 38,000 | 11 |
| Bounds, at first | 34; 0 | 91,000 | 4 |
| And the search for a balance ends at the bound | 1; 0 | 39,000 | 4 |
| And level rates are not stairs | 1; 0 | 39,000 | 0 |
| No bounds, with that last change, as now | 0; 3 | 39,000 | 0 |

A call was stopped, and counted as failed, after 2 million calls of the rates. The other answers were within 2.4 · 10^-5.

- **The failures came from the bounds.** Behind the pole the rate leads outwards again, and it falls to 0 at the bound. `move_to_balance` took that for the balance once the stop was within 10^-4 of the bound. It now reaches no farther than the bound, unless the variable rests there. Without that exception, 4 of 600 calls with resting variables began to fail and 9 ceased to; with it, none changed.
- **Most wrong answers came from false stairs.** Far from the pole, one share changes the other's rate by less than its last digit over a short nudge. That passed for the stairs of a `float`, and the noise allowed for those hid the pole. Our first guesses were the limit of 256 halvings and the test for rounding error; neither changed any answer. A rate that should not change over the nudge now says nothing of stairs. We first kept that from calls without bounds, to spare their bits; but a wrong answer weighs more, so all calls have it.
- **Still open.** In the other three wrong answers, *y* dies out and *x* gets through a pole of 10^-13 to 3 · 10^-12. With bounds two of them are right, and the third is the one failure. We did not find the cause; [a later entry](cheap-equations.md) did, and gave `smooth` a wider meaning.
- **Stops at a bound under a wave are dear,** as they were before these changes. Of those 600 calls, with *K* down to 10^-20, 75 took over 3 million calls of the rates, which we counted as failing. With no such limit 1 of 100 fails, at *K* = 2 · 10^-20; without bounds that one is wrong in silence.

## Figures

A network of three genes that is not stiff, in 10,000 cells for 40 steps of 1, with `halo observe` on one thread. The machine was loaded, and the versions ran in turn. All four print the same protein at the end, to the last digit.

| | Calls in a step: the first, and the last | Processor seconds, three times |
| --- | --- | --- |
| 0.3.0 | 386; 150 | 3.83, 3.75, 4.30 |
| No bounds | 386; 150 | 3.84, 3.75, 4.31 |
| A lower bound of 0 | 386; 150 | 4.90, 4.14, 4.12 |
| And `smooth` | 146; 70 | 1.75, 2.02, 1.74 |

The 70 are ten sub-steps of seven calls, which are kept so that a pulse is not missed. A variable that rests at a very narrow stop is dear: 10,000 to 100,000 calls.

Before the change of stairs above, and without bounds, 900 random equations of nine forms gave the same bits and the same number of calls as in 0.3.0. Two of those forms have poles down to 10^-30, and 111 of their 200 are wrong; with bounds none is.

Of 6,000 random networks against Boost's Bulirsch-Stoer method, all but two were within 10^-4 of their range. One was off by 1.1 · 10^-4, just as without bounds. The other **fails, without bounds too**: the search refuses sub-step after sub-step of smooth rates that lose digits by subtraction.
That is a new known issue. With `smooth` it passes.

**Lines.** About 310 are added to the headers, and none deleted. `ode.hpp` was split.
