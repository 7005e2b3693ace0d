# Statics from the first caller, and unset members

**The problem.** [Read-only memory and zeroed locals](shared-writes.md) left two ordinary ways to get other bits on each layout, with exit code 0: `static const double size = self.uniform();`,
and a temporary whose constructor leaves a member unset. Lazy tables, and `static const auto land = landscape(self.seed())`, must go on working.

## Statics

| Option | |
| --- | --- |
| Fail every static that is initialised after `setup` | Refuses lazy tables |
| Run the initialiser again, and compare | Two equal vectors have different bytes, and other threads are reading the first |
| Follow the data in the compiler's dumps | One analysis for each compiler, of formats that nobody keeps stable |
| Compare the values that each caller brings | Would allow an argument that is always the same. But misses a static that each node reaches once, and anything behind a pointer |
| **Let the compiler list what the initialiser uses** | Chosen |

Only the last was built. After the declaration halo inserts a lambda `[&] { the same declaration }`, which is never called. Its closure holds the address of each local that is used, and `this`. An empty one costs nothing.
Otherwise the first caller asks the engine whether all of those lie in read-only memory, which tells the model's `this` from an agent's, and later callers compare their addresses with the first's.
Earlier `const` declarations of the block are copied into the lambda, so `const double width = 2 * sigma` is no use of a local. `x.seed()` is taken out of the copy.

At first only the first name of a declaration was seen, and only in the static's own block, so right programs were refused. Now each name counts alone, and so do the enclosing blocks of the function.
An outer constant is not copied if its name may have been declared again on the way in, since the copy would then hide a real use.

It refuses one right program: a helper whose static uses an argument that is always the same. No node can know that of the others. Calling it once in `setup` settles it, and so does `halo_shared_writes_change_no_result`.

A branch's trial of `add_agents` ran with the seed 0 on the very model that `halo reference` then stepped, so it could have been such a first caller. Trials now load their own copy.

## Members

| Option | |
| --- | --- |
| A compiler flag | g++ 12 and clang++ 14 zero no temporary |
| `-Werror=maybe-uninitialized` | Misses arrays and calls, and refuses locals that are promised to be zero |
| Clear the stack before each rule | Costs every agent of every model, and what a rule leaves there itself includes addresses |
| Give each member a default `{}` | Changes whether a class is trivial, and does not compile for a member without a default constructor |
| **Add `member()` to each constructor's list** | Chosen at first: it is valid wherever leaving the member out was. [The compiler has since taken over](#zero-by-construction) |

That takes reading a class from tokens. As a check, libstdc++, four parts of Boost, nlohmann/json, CLI11, spdlog, GoogleMock and protobuf were taken as the user's own files: up to 14 MB in a unit, with up to 436 constructors and 1,177 statics rewritten.
Two forms broke the build at first: `result<Name(U)>` passed for a constructor, and a member alias hid a name in a base's spelling. Now all compile, with both compilers.
A third was found later: the type of an unnamed bit-field passed for a member.

## After 0.2.0: ten more forms

An independent test of the engine found ten forms that were misread. All came from deciding by tokens what only names can tell: whether a `<` opens template arguments, what a word refers to, and what `const` applies to.

| Option | |
| --- | --- |
| libclang | Exact. But it brings LLVM into a wheel whose compiler is g++, and would have to parse text that g++ has preprocessed |
| The debugging data of a further build | Exact for members' names, but it does not say which have defaults, or what a constructor lists. That build would have to end before the others could begin |
| A first base or member that zeroes the object | A member breaks structured bindings, and a base must spell the class's own type. Both change whether the class is trivial |
| Zero each temporary in LLVM's text | Only for clang++ |
| **Ask of tokens only what the grammar settles, and leave names to the compiler** | Chosen |

Only the last was built, so a reader of tokens remains, and a form that it misreads can still exist.

- A declaration's type ends at the last `>` before the first lone `=`, `{` or `;`. No angle brackets are counted for members or for the heads of classes (`declarations.cpp`).
- Constants are no longer copied into a static's lambda. Each gets a lambda of its own where it is declared, and the check follows addresses from closure to closure. So the compiler resolves every name, and `decltype` says what is constant.
  A pointer counts while it has the value that it was declared with, and what a pointer or a smart pointer can write must be frozen. At first no pointer that could change was accepted, which an independent test of the fix showed to refuse `const double* data = weights.data();`.
  The same test found draws passed through a `const` `unique_ptr`, and two new misreadings, of `enum Phase next() {` and of `const auto [x, y]`. All are mended, and are in `test_initialisation.py`.
- A constructor with no list to add to, because it is inherited or defaulted outside its class, gives the members `{}`.
- A declaration that a `case` skips is moved before the `switch`. At first it was refused, but libstdc++, taken as a user's file, has a sound one. One that a `goto` skips is refused if the variable may then be read.

## Zero by construction

Members still stayed unset in unions, in six kinds of base, and in a library's headers. A further independent test found four more misreadings, two of them new: one cleared an array that the constructor's list had just filled.
So the readers of members, constructors and jumps are deleted, and the zeros are added after the compiler has read the C++.

| Option | |
| --- | --- |
| libclang | 141 MB with its LLVM, for a wheel of 48 MB |
| `-Weffc++`, which names the members that a list omits | Only g++ has it, and it omits arrays and bases. Not tried |
| A zeroed stack, or zeroed frames | The optimiser still takes an unset member for any value, and an object in a vector's used room is not zero. Not tried |
| An empty first base that zeroes the object | Still needs heads and constructors from tokens, and a union can have no base. Not tried |
| **A plug-in for g++, and an edit of LLVM's text for clang++** | Chosen |

**g++** begins each constructor by marking the bytes that hold nothing yet. It knows about empty classes, shared padding and virtual bases. The plug-in turns that mark into zeros, and zeroes a local before each jump into its scope.
At first it was built from GCC's headers, anew for each g++. [It no longer needs them](bugs/another-gcc-was-refused.md).

**clang++** has no such mark, but says how many bytes at `this` are the object's own. Two kinds of constructor must not zero them: that of a class which may be empty, and so lie on other data, and that of a class whose pointer to a member has
been set to null, which is -1, beforehand. So temporaries are zeroed as well.

`test_initialisation.py` passed with g++ 12, 14.4 and 16.2, and with clang++ 14. With clang++ 23 it failed only for two [tiny classes](#what-is-left).

The cost, in seconds of processor time on a very busy machine, for `cortex` compiled from its source, at scale 0.05 for 900 steps. The runs alternated, and all had one digest.

| | Before | After | To compile it |
| --- | --- | --- | --- |
| g++ | 1.95, 1.88, 1.76 | 1.90, 1.88, 1.87 | 45.8, and now 46.1 |
| clang++ | 3.99, 3.71, 3.85 | 4.46, 4.23, 4.49 | 30.8, and now 34.4 |

Wrong guesses: `-iplugindir` is not passed on for preprocessed text. conda changes a compiler's recorded paths, so GCC's own check of versions refuses the compiler's own headers; it also has no `gmp.h`. g++ 16 moved the mark to the `new`.

## What is left

Linked libraries and plug-ins that are built by hand are not compiled by halo.
With a clang++ later than 14, an object that is made in used room, as by `emplace`, keeps that room's bytes in an unset virtual base, and if its class has under ten bytes and its constructor sets no member. A local whose declaration nothing can reach is zeroed once in each call, and not in each turn of a loop; with g++, the same goes for a coroutine's local that a `case` skips. All those bytes are the same on every layout.

Statics are still found by their tokens, though the compiler resolves every name. Those in `/usr/include` are not checked: a library's static may use an argument that is always the same, and its user could not mend it. All are also [tried at run time](bugs/static-that-halo-does-not-compile.md).
