# Items of an array are taken by place

An independent test of Python found it. An array field is given as a DataFrame whose columns are sorted as text, genes.0, genes.1, genes.10; their labels are ignored, and ten of twelve genes get another's value, with no word.

**Cause.** Only the labels x, y and z were read.

**Fix.** The numbers and the axis at the end of each label give its place.

**Test.** `imports/items_of_an_array_are_taken_by_place`. **Cost.** None.
