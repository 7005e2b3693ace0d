# Compiling and checking a user's model

A model is native code, and the first promise holds only if that code gives the same bits everywhere.
A user should not have to know which flags and functions break that.

## Finding impure calls

The cheap way is to read the finished plug-in's undefined symbols. It is not enough. The test was a rule
with `std::sin(1.0)`, `std::pow(x, 2.0)` and a `std::uniform_real_distribution`:

| What is read | g++ 12 | clang++ 14 |
| --- | --- | --- |
| The plug-in, built with `-O3` | Finds none of the three | Finds none, but refuses it for a `log` inside the distribution |
| An object built with `-O0 -fno-builtin-<function>` | Finds all three | Finds all three |

The optimiser folds the sine, turns the power into a product, and inlines the distribution. Whether a model
is accepted would then depend on the compiler. So a source is compiled twice, at the same time, and the
unoptimised object is the one judged. The built-ins are switched off by name, and not with a plain
`-fno-builtin`, so that the exact ones, such as `sqrt`, are treated as in the real build.

A prebuilt plug-in gets only the weaker check. It may also have been built with the wrong flags:

- Fast-math is refused by an `#error` in the header. Linking with it is caught at load time, by testing
  whether subnormal numbers have begun to be flushed.
- Fused multiply-add has no macro. Each plug-in therefore has a function that computes
  (1 + 2^-30)(1 - 2^-30) - 1 with the widest instructions that the processor has. That is 0 only if the
  product is rounded. Every node runs it, so a node that would differ refuses the model.

Nothing here notices a rule that writes to a global variable. `halo check` may, by its effect.

## The cache

An entry is named by a hash of the preprocessed text, the flags and the compiler's version, and that very
text is what gets compiled. A list of dependencies with time stamps would spare the preprocessor, but can
be fooled by a header that newly shadows another, or by an edit during the build. It was not built. For the
starter model, on a busy machine: 4.1 s the first time, and 0.23-0.26 s after. The finished file is renamed
into place, so runs that race need no lock.

## Loading

A node gets the plug-in as bytes, and loads it from a `memfd`, so it needs no folder that allows execution.
The loader knows a library by its path, here `/proc/PID/fd/N`. If the descriptor were closed, the next
model could get the same number, and with it the old code. So descriptors stay open and libraries stay
loaded: one for each model and choice of settings that the process has seen.
