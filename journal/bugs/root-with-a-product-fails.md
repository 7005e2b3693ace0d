# A law with a root and a product failed

**How it showed.** 0.01 · *c*^0.8 failed the run ahead of a front if the reaction had a product. A square root failed there without one too, and every root failed as its substance ran out, whatever the sub-steps.
[An earlier fix](law-with-a-root-fails.md) had left the first, and the test of this one found the others.

**The cause.** A root overdraws a faint enough trace in any sub-step. Emptying that would have given the product more than there was, and was allowed only beside a far larger value.

**The fix.** In an overdrawn voxel, the reactions that use the substance up are slowed to what there is. A root may empty any voxel if nothing supplies its substance, since it would soon be empty anyway.
With a supply, what flows in stays for a sub-step, so it may empty only voxels within the tolerance. Beyond that more sub-steps do help, and the run asks for them.

**The test.** `ALawWithARootMayHaveAProduct` and `ARootThatIsSuppliedHasItsDepthOrFailsAsUnstable` in `long_runs_test.cpp`.

**What it cost.** One more number in a reduction of each sub-step. Sub-steps that used to fail work out the reactions twice. No other result changes.
