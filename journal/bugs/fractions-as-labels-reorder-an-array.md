# Fractions as labels reorder an array

An independent test of the fixes for Python found it. An array field is given as a DataFrame whose columns are the doses 0.1, 0.25, 0.5 and 0.75, in that order; the values for 0.25 and 0.5 change places, with no word.

**Cause.** The fix for [an array's items](items-of-an-array-are-taken-by-place.md) read 0.25 as item 25. No release had this.

**Fix.** Digits on both sides of the point are a fraction, unless the field itself is called so.

**Test.** `imports/fractions_as_labels_reorder_an_array`. **Cost.** None.
