# Equations inside a cell

**The problem.** Users wrote Euler's method by hand, which goes wrong in silence when a parameter makes a rate fast. Boost's odeint cannot serve: a model sees only the standard headers and ours, and may not call `std::pow`.

Calls of the rates, and microseconds, for one `integrate` at the default tolerance; one run each, on a loaded Zen 5. Delta and Notch are two variables with rates near 1.

| Method | Delta-Notch, for 0.1 | For 0.5 | For 10 | Robertson's stiff reactions, for 40 |
| --- | --- | --- | --- | --- |
| Rodas3, implicit | 20; 0.55 | 60; 1.6 | 610; 17 | 678; 31 |
| Dormand-Prince, explicit | 7; 0.05 | 21; 0.18 | 175; 1.7 | 252,000; 4,300 |
| Bogacki-Shampine for 8 + 2*n* tries, then Rodas3 | 12; 0.20 | 36; 0.72 | 558; 19 | 584; 28 |
| Dormand-Prince for 8 + 2*n* tries, then Rodas3 | 7; 0.04 | 21; 0.19 | 399; 9.3 | 536; 20 |
| **The same for 30 + 2*n*** | 7; 0.04 | 21; 0.19 | 175; 1.8 | 636; 21 |

So nobody has to say whether their equations are stiff. No length of sub-step is kept between calls, since it would have to be a field.

**Two wrong answers that the tests found.** Bogacki and Shampine's estimate of the error is exactly 0 when a decay's rate times the sub-step is 1. With round numbers it gave 1/3 for 1/e, at a tolerance of 10^-5.
Dormand and Prince's has no such root on the real axis. And Rodas3 solves y' = y² exactly, so it stepped over the pole and returned a finite number. A sub-step whose matrix has no positive determinant is now shortened.
That cannot see two variables that pass their poles in the same sub-step.

## Safeguards

That controller began with the whole duration, and trusted its estimate. [Six bugs](bugs/integrate-leaps-past-zero.md) followed. Now:

- A sub-step is at most a tenth of the duration, and the first lets no variable more than double.
- A variable lands on 0 before it changes its sign. A stage that dips below 0 and gives NaN is tried at 0.
- What rounding leaves out of a variable is carried on, so the shortest sub-step still moves a large clock. No sub-step is ever accepted beyond the tolerance.
- The Jacobian's nudge goes backwards, so that it does not reach over a jump ahead, and a clock's follows its change. At first every variable's did, and a second test found that an exchange at 10^10 then made 22% more mass.
- Beside the determinant, each variable is tested for outgrowing an implicit sub-step. The diagonal alone would refuse a fast spiral that is stable.
- If the stages' rates are not smooth, their spread is the error.

Landing on 0 did nothing for (1 - x) / (K + 1 - x): with K from 10^-4 to 10^-3, 91 of 100 calls still ran past 1. Judging smoothness by the estimate itself left 57, and by a third difference 6. Heeding the second
stage, and Rodas3's third, left none of 1,000. With K below ten times `relative`, some still did, until [the way was searched for poles](bugs/integrate-passes-a-narrow-pole.md).

| Calls of the rates | Delta-Notch, for 0.1 | For 10 | Robertson, for 40 | Van der Pol with 1,000, for 3,000 |
| --- | --- | --- | --- | --- |
| Before | 7 | 161 | 636 | 12,500 |
| With these safeguards, about | 70 | 150 | 840 | 19,300 |
