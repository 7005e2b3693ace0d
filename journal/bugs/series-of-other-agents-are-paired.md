# Series of other agents are paired

An independent test of Python found it. A first state joins Series that are indexed by id, of two steps between which one cell died and one was born; the ids are dropped and the rows paired by place, so cells get each other's values, with no word.

**Cause.** Indexes were refused only if they had the same labels in another order. Any other difference made them all be ignored.

**Fix.** Indexes of ids must be equal, and are used whatever other indexes there are.

**Test.** `imports/series_of_other_agents_are_paired`. **Cost.** None.
