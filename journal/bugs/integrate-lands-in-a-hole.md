# `integrate` put a fading signal on a 0 that Python cannot divide by

**Who found it.** An independent test of models in Python, in two forms.

**How it showed.** With the activation 1 / (1 + K / x), a signal that decays quickly failed the run in its second step. One that decays slowly left its product at -10^-12.

**The cause.** A hole at 0 was always bridged by a straight line. That let the variable land on 0, where the next call had no bridge. And the line lies below a concave rate, so it was negative at 0.

**The fix.** No variable is left on a 0 at which the rates are NaN. It stops at 2^-200, or is put across if its rate leads on. Rates that go steadily to their limit get no bridge. Those that turn into rounding error, as Goldman's current does, keep it.

**The test.** `ASignalFadesWithoutReachingAZeroAtWhichTheRatesHaveNoValue` in `ode_test.cpp`, `reports/hill_term_fails_once_its_signal_decays.py` and `reports/hill_term_makes_its_product_negative.py`.

**What it cost.** One call for each landing on 0, and three for each hole.
