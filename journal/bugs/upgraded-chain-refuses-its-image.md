# An upgraded chain refused its own image

**Found by** an independent test of upgrades and jobs.

**How it showed.** The same job was refused for other parameters, if its image had a NaN.

**Cause.** [An earlier fix](image-with-nan-differs-by-type.md) changed the name of such an image.

**Fix.** The job gives the stored image the name that it would get now, and compares that.

**Test.** `tests/cases/jobs/upgraded_chain_refuses_its_image.py`.

**Cost.** None.
