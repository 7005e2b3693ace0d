# A refused resume cancelled a stop

An independent test of the fixes of stalls found it. It had named too few steps.

**Cause.** [Our fix](abandoned-stop-overtakes-resume.md) dropped pending stops before it checked the resume.

**Fix.** They are dropped as the resume is committed.

**Test.** [The case](../../tests/cases/cluster/refused_resume_cancels_a_stop.py). **Cost.** None.
