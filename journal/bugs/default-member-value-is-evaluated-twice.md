# A member's default value was evaluated twice

An independent test of the fixes found it, before any release.

**How it showed.** With `int a = k.next() + 100;` in a temporary, g++ called `next` twice.

**Cause.** To order operands, the plug-in names the left one twice, and has g++ save it. g++ silently declines that for an expression that refers to the object being made.

**The fix.** The plug-in then saves it itself.

**Test.** The case of this name.
