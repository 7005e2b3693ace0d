"""No result depends on who first reaches a static, or on a member that a constructor leaves unset."""

import subprocess
from pathlib import Path

import pytest

from harness import Scenario, halo, run
from known_bugs import expect, known_bug
from small_model import MAY_WRITE, scattered, write_model

COMPILERS = ["g++", "clang++"]

# One model, so that it is compiled once. Each case is on a line of its own.
FROM_THE_CALLER = [
    "static const double x = self.uniform(); self->value = x;",
    "const double y = self.position().x; const static double x{y}; self->value = x;",
    "auto y = self.step(); static std::vector<double> x(3, double(y)); self->value = x[1];",
    "if (static const double x = self.uniform(); x > 0) self->value = x;",
    "static const double x = [&] { return self.uniform(); }(); self->value = x;",
    "std::call_once(once, [&] { late = self.uniform(); }); self->value = late;",
    "const double a = 1, y = self.uniform(); static const double x = y; self->value = a * x;",
    "const double y = 1; if (y > 0) { double y = self.uniform(); static double x = y; self->value = x; }",
    "const double y = 1; for (auto& y : {y * self.uniform()}) { static double x = y; self->value = x; }",
    "const Rate* r = rates; r += self.pick(2); static const double x = r->value; self->value = x;",
    "const Rate& r = rates[self.position().x > 99]; static const double x = r.value; self->value = x;",
    "const auto p = std::make_unique<double>(); *p = self.uniform(); static double x = *p; self->value = x;",
    "const Noise own(self.pick(9)); static const double x = double(own.seed()); self->value = x;",
    "const double y = self.uniform(); self->value = [&] { static const double x = y; return x; }();",
    "auto draw = [&] { return self.uniform(); }; static const double x = draw(); self->value = x;",
    "auto y = [] { return 1.0; }(); y += self.uniform(); static const double x = y; self->value = x;",
    "auto next = [n = 0]() mutable { return ++n; }; if (self.chance(0.5)) next(); static int x = next();"
    "self->value = x;",
    "try { static const double x = self.uniform(); self->value = x; } catch (...) {}",
    "for (static const double x = self.uniform(); self->value != x;) self->value = x;",
    "for (static const double x = self.uniform();;) { self->value = x; break; }",
    "const double y = self.uniform(); static double x = [&]() constexpr { return y; }(); self->value = x;",
    "[&] { return std::call_once(once, [&] { late = self.uniform(); }); }(); self->value = late;",
    "std::array<double, 1> static x{self.uniform()}; self->value = x[0];",
    "const auto [a, b] = std::pair{1, self.uniform()}; static const double x = a * b; self->value = x;",
    "auto [a, b] = std::pair{1, 1.0}; b = self.uniform(); static const double x = a * b; self->value = x;",
    "if (const double y = self.uniform(); y > 0) { static const double x = y; self->value = x; }",
    "double y = 6; if (self.position().x > 19) y = 7; static const double x = y; self->value = x;",
    "double y = 0; y += self.uniform(); const double b = y; y = 0; static double x = b + y; self->value = x;",
    "if (int n = 0; (n += 1 + self.pick(2))) { static const double x = n; self->value = x; }",
    "self->value = scaled(self.uniform());",
    "self->value = self->first();",
    "self->value = side_of(self.chance(0.5));",
    "self->value = rates[self.pick(2)].first();",
]
THE_SAME_FOR_ALL = [
    "static const double x = halo::exp(0) * 6; self->value = x;",
    "static const double x = 2 * sigma; self->value = x;",
    "const int n = 3; const double a = sigma; const double b = 2 * a;"
    "static std::vector x(n, b); self->value = x[1];",
    "static const double x = 6 + double(self.seed() - self.seed()); self->value = x;",
    "if (sigma > 0) std::call_once(once, [&] { late = 2 * sigma; }); else return; self->value = late;",
    "const double y = self.uniform(), b = 6; static const double x = b; self->value = x + (y - y);",
    "const double b = 6, y = self.uniform(); static const double x = b; self->value = x + (y - y);",
    "double const b = 6; if (sigma > 0) { static const double x = b; self->value = x; }",
    "const double y = self.uniform(); static double x = [] { const int y = 6; return y; }();"
    "self->value = x + (y - y);",
    "const double value = self.uniform(); static double x = rates[1].value;"
    "self->value = x + (value - value);",
    "const auto twice = [&](double y) { return sigma * y; }; static double x = twice(2); self->value = x;",
    "const std::pair<int, double> b(2, sigma), &c = b; { static double x = 2 * c.second; self->value = x; }",
    "const auto [a, b] = std::pair{1, 0}; static const auto x = 6; self->value = a * x + b;",
    "const Rate* r = rates; static const double x = r[1].value; self->value = x;",
    "static const Noise x(self.seed()); self->value = 5 + double(x.seed());",
    "const Noise own(6); static const double x = double(own.seed()); self->value = x;",
    "static const double x = [] { const Noise own(6); return double(own.seed()); }(); self->value = x;",
    "constexpr double b[] = {1, 6}; self->value = [&](int) { static auto x = std::max(b[0], b[1]);"
    "return x; }(1);",
    "const double b = 2 * sigma; self->value = [&]() -> double { static double x = b; return x; }();",
    "const double b = 2 * sigma; self->value = std::invoke([&] { static double x = b; return x; });",
    "auto make = [] { return halo::exp(0) * 6; }; static const double x = make(); self->value = x;",
    "auto make = [&] { return 2 * sigma; }; static const double x = make(); self->value = x;",
    "const auto [a, b] = std::pair{2, sigma}; static const double x = a * b; self->value = x;",
    "const auto& [b] = rates[1]; static const double x = b; self->value = x;",
    "if (const double b = 2 * sigma; b > 0) { static const double x = b; self->value = x; }",
    "if (const double a = 2, b = a * sigma; b < 0) {} else { static const double x = b; self->value = x; }",
    "if constexpr (const double b = 2 * sigma; true) { static const double x = b; self->value = x; }",
    "switch (const double b = 2 * sigma; which) { default: static const double x = b; self->value = x; }",
    "double b = 2 * sigma; static const double x = b; self->value = x;",
    "auto n = size_t(sigma); static const std::vector<double> x(n, 6); self->value = x[--n];",
    "const double b = 2 * sigma; if (b > 0) [[likely]] { static const double x = b; self->value = x; }",
    "for (static const double x = 2 * sigma; self->value != x;) self->value = x;",
    "switch (which) { default: std::array<double, 1> static x{2 * sigma}; self->value = x[0]; }",
    "const auto [value, y, z] = self.position(); static auto same = [](double y) { return y; };"
    "static const Rate x{.value = rates[1].value}; self->value = same(x.value) + 0 * (value + y + z);",
    "[&](auto) { const auto [b] = rates[1]; static double x = b; self->value = x; }(1);",
    "self->value = stored();",
    "self->value = rates[1].first();",
    "self->value = primed(self.uniform());",
]
CASES = FROM_THE_CALLER + THE_SAME_FOR_ALL


def observed_by_both(source: Path, run_dir: Path, compiler: str) -> dict[str, list[float]]:
    """The observables of one step, on which a run and the reference must agree."""
    scenario, env = Scenario(source, 1), {"HALO_CXX": compiler}
    plain = halo("reference", *scenario.arguments(), "--json", env=env).events("state")[-1]["observables"]
    assert run(scenario, run_dir, env=env).events("saved")[-1]["observables"] == plain
    return plain


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_static_that_would_keep_its_first_callers_value_fails_the_run(compiler, run_dir, tmp_path):
    first = "double first() const { static const double x = value; return x; }"
    source = write_model(
        tmp_path,
        head=f"""#include <mutex>
            static double scaled(double y) {{ static const double x = 2 * y; return x; }}
            namespace own {{ static double primed(double y) {{ static const double x = y; return x; }} }}
            using namespace own;
            struct Noise {{
              explicit Noise(uint64_t n) : own(n) {{}}
              uint64_t own;
              uint64_t seed() const {{ return own; }}
            }};
            enum Side {{ near, far }};
            enum Side side_of(bool is_far) {{ static const Side x = Side(is_far); return x; }}
            struct Rate {{ double value; {first} }};""",
        fields=f"double value = 0; HALO_PRIVATE(value) {first}",
        members="""int which = 0; double sigma = 3; Rate rates[2] = {{1}, {6}};
            mutable std::once_flag once; mutable double late = 0; halo::Observable wrong;
            std::function<double()> stored;
            void parameters(halo::Parameters& list) { list.add("which", which, {0, 99}, ""); }""",
        setup="""primed(6); wrong = world.count("wrong"); constexpr int two = 2;
            stored = [&] { static const double x = two * sigma; return x; };""",
        rule="".join(f"\nif (which == {number}) {{ {code} }}" for number, code in enumerate(CASES))
        + "\nif (self->value != 6) self.observe(wrong);",
    )
    plugin = tmp_path / "cells.so"
    assert "warning" not in halo("compile", source, "--out", plugin, env={"HALO_CXX": compiler}).errors
    lines = source.read_text().splitlines()
    for number, code in enumerate(CASES):
        words = Scenario(plugin, 1, f"which={number}").arguments()
        ran = halo("reference", *words, "--json", code=int(code in FROM_THE_CALLER))
        if code in THE_SAME_FOR_ALL:
            assert ran.events("state")[-1]["observables"] == {"wrong": [0]}, code
            continue
        assert "first caller" in ran.errors, code
        if "static" in code:
            line = next(n for n, text in enumerate(lines, 1) if code in text)
            assert f"cells.cpp:{line} is initialised" in ran.errors
    assert "first caller" in run(Scenario(plugin, 2), run_dir, "--nodes", 2, "--threads", 2, code=1).errors


def test_a_model_may_declare_that_all_callers_give_a_static_the_same(tmp_path):
    head = MAY_WRITE + "double twice(double y) { static const double x = 2 * y; return x; }"
    source = write_model(tmp_path, head=head, rule="self.move_by(self.jitter(twice(0.1)));")
    halo("reference", *Scenario(source, 2).arguments())


@pytest.mark.parametrize("compiler", COMPILERS)
def test_members_that_a_constructor_leaves_unset_are_zero_in_a_temporary(compiler, tmp_path):
    types = ["Empty", "Listed", "Outside<int>", "Derived", "Nested", "Delegating"]
    types += ["LikeFunction", "Aliased", "Compared", "Defaulted", "Inheriting", "Owner", "Special<3>"]
    types += ["Constrained<int>", "one::Twin", "other::Twin", "TwoBases"]
    source = write_model(
        tmp_path,
        head="""struct Plain { uint64_t at[16]; };
            struct Empty { Empty() {} uint64_t count = 0, at[16]; };
            class Listed final { public: uint64_t at[16]; Listed() noexcept : count{0} {} int count; };
            template <class T> struct Outside { Outside(); std::array<uint64_t, 16> at; static T other; };
            template <class U> Outside<U>::Outside() {}
            struct Derived : Plain { Derived() {} };
            struct Nested { Nested() {} struct Inner : Plain {} inner; uint64_t* at = inner.at; };
            struct Delegating { Delegating() : Delegating(1) {} Delegating(int) {} uint64_t at[16]; };
            struct LikeConstructor { std::function<LikeConstructor(int)> make{}; int unset; };
            struct Bits { Bits() {} uint32_t : 1, a : 2, : 3; unsigned int : 4; std::uint8_t : 0; };
            struct HidesBase : Plain { using Plain = int; HidesBase() {} };
            namespace named { int at(int); int at(int n) { return n; } }
            struct LikeFunction { int n; uint64_t at[16]; LikeFunction() : n(named::at(1)) {} };
            struct Aim { Aim(int) {} };
            struct Aliased : Aim { using Base = Aim; Aliased() : Base(1) {} uint64_t at[16]; };
            struct Further : Aliased { using Base = Aliased; Further() : Base() {} };
            constexpr int axes = 3;
            struct Compared { Compared() {} std::array<uint64_t, axes < 3 || axes == 4 ? 2 : 16> at; };
            struct Defaulted { Defaulted(); uint64_t at[16]; };
            Defaulted::Defaulted() = default;
            struct Heir : Aim { using Aim::Aim; uint64_t at[16]; };
            Heir Inheriting() { return Heir(1); }
            struct Owner {
              Owner() {}
              std::unique_ptr<double[]> values;
              auto list() -> std::vector<int>;
              bool operator>(const Owner&) const { return true; }
              double (*law)(double);
              uint64_t sum = std::tuple_size_v<std::tuple<int, int, int>>, at[16];
            };
            template <int N, class = void> struct Special;
            template <int N> struct Special<N, std::enable_if_t<N >= 3 && N < 9>> {
              static const int faces = 6; Special() {} uint64_t at[16];
            };
            template <class T>
            struct Constrained { Constrained() requires requires { T(); } {} uint64_t at[16]; };
            namespace one { struct Twin { Twin(); uint64_t at[16]; }; Twin::Twin() {} }
            namespace other { struct Twin : Plain { Twin(); }; }
            other::Twin::Twin() {}
            struct TwoBases : Aim, Plain { TwoBases() : Aim(1) {} };
            template <class T> [[gnu::noinline]] uint64_t fill(T&& object, uint64_t count, uint64_t read) {
              volatile uint64_t* const at = &object.at[0];
              for (uint64_t i = 0; i < count; ++i) at[i] = 7;
              return at[read];
            }""",
        members=f"halo::Observable wrong[{len(types)}];",
        setup="".join(f'wrong[{n}] = world.count("{name}");' for n, name in enumerate(types)),
        populate=scattered(500),
        rule="const uint64_t count = self.pick(16), read = self.pick(16), right = read < count ? 7 : 0;"
        + "".join(
            f"\nif (fill({name}(), count, read) != right) self.observe(wrong[{n}]);"
            for n, name in enumerate(types)
        ),
    )
    ran = halo("reference", *Scenario(source, 1).arguments(), "--json", env={"HALO_CXX": compiler})
    assert ran.events("state")[-1]["observables"] == {name: [0] for name in types}
    assert "warning" not in ran.errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_temporary_with_padding_after_a_long_array_keeps_its_data(compiler, run_dir, tmp_path):
    source = write_model(
        tmp_path,
        head="""using Axes = std::array<halo::Vec3, 3>;
            struct Frame { Axes axes; bool is_turned; double mass; };
            [[gnu::noinline]] Frame frame_of(const Axes& axes) { return {axes, true, 2}; }""",
        members="halo::Observable seen;",
        setup='seen = world.min("seen");',
        populate=scattered(5),
        rule="self.observe(seen, frame_of({halo::Vec3{1.1, self.uniform(), 0}}).axes[0].x);",
    )
    scenario, env = Scenario(source, 1), {"HALO_CXX": compiler}
    plain = halo("reference", *scenario.arguments(), "--json", env=env).events("state")[-1]
    assert plain["observables"] == {"seen": [1.1]}
    assert run(scenario, run_dir, env=env).events("saved")[-1]["observables"] == {"seen": [1.1]}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_local_that_a_case_skips_starts_as_zero(compiler: str, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="""switch (self.pick(2)) {
              case 0: volatile double x[9]; x[3] = 7; break;
              default: self.observe(seen, x[3]);
            }
            int n = 0, two = 2;
            switch (self.pick(4)) {
              case 0: [[likely]] n++; break;
              [[likely]] case 1: n = n > 0 ? int{} : two * n; ++n; break;
              case 2: n = int{1} & n; ++n; break;
              default: n += two / 2;
            }
            const auto chosen = [&](int k) {
              switch (k) { case 0: [[likely]] return n; default: return n - 1; }
            };
            self.observe(seen, chosen(1));""",
    )
    ran = halo("reference", *Scenario(source, 1).arguments(), "--json", env={"HALO_CXX": compiler})
    assert ran.events("state")[-1]["observables"] == {"seen": [0]}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_local_that_any_jump_skips_is_zero_each_time(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head="[[gnu::noinline]] double swap(double& x) { const double was = x; x = 7; return was; }",
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="""for (int round = 0; round < 3; ++round) {
              if (self.chance(0.5)) goto on;
              double x, many[9];
              on: self.observe(seen, x + swap(many[4]));
              x = 7;
              switch (self.pick(3)) {
                case 0: {
                  double x;
                  union { double y; char letter; };
                  [[fallthrough]];
                  case 1: self.observe(seen, swap(x) + swap(y));
                }
              }
            }
            int kept;
            again: if (++kept < 3) goto again;
            self.observe(seen, kept != 3);""",
    )
    assert observed_by_both(source, run_dir, compiler) == {"seen": [0]}


# Each type has `at`, which its constructor leaves unset.
UNSET = {
    "Either()": "union Either { Either() : first(0) {} char first; uint64_t at[16]; };",
    "Unnamed()": "struct Unnamed { Unnamed() {} union { uint64_t at[16]; char first; }; };",
    "Lending()": "struct Lending { Lending() : begin(at) {} uint64_t *begin, at[16]; };",
    "Heir(1)": "struct Heir : Aim, Plain { using Aim::Aim; };",
    "Later<Plain>()": "template <class T> struct Later : T { Later(); };"
    "template <class U> Later<U>::Later() {}",
    "Renamed()": "struct Renamed : Aim, Plain { using Base = Aim; Renamed() : Base(1) {} };",
    "Hiding()": "struct Hiding : Plain { using Plain = int; Hiding() {} };",
    "Pack<Plain>()": "template <class... T> struct Pack : T... { Pack() {} };",
    "Picky(1)": "struct Picky { template <class T> requires requires(T t) { t + 1; } Picky(T) {}"
    "uint64_t at[16]; };",
    "Trying()": "struct Trying { Trying() try {} catch (...) {} uint64_t at[16]; };",
    "OfLibrary()": "#include <library.hpp>",
}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_any_object_is_zero_as_its_constructor_begins(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    (tmp_path / "system").mkdir()
    (tmp_path / "system/library.hpp").write_text("struct OfLibrary { OfLibrary() {} uint64_t at[16]; };\n")
    source = write_model(
        tmp_path,
        head="struct Plain { uint64_t at[16]; }; struct Aim { Aim(int) {} };\n"
        + "\n".join(UNSET.values())
        + """
            struct Shared : Aim, virtual Plain { Shared() : Aim(1) {} };
            template <class T> [[gnu::noinline]] bool is_used(T&& object) {
              volatile uint64_t* const at = object.at;
              uint64_t any = 0;
              for (int i = 0; i < 16; ++i) { any |= at[i]; at[i] = 7; }
              return any != 0;
            }""",
        members=f"halo::Observable shared, wrong[{len(UNSET)}];",
        setup='shared = world.count("shared");'
        + "".join(f'wrong[{n}] = world.count("form_{n}");' for n in range(len(UNSET))),
        rule="alignas(16) char room[256]; for (int round = 0; round < 3; ++round) {"
        + "".join(
            f"\nif (is_used({made}) || is_used(*new (room) {made})) self.observe(wrong[{n}]);"
            for n, made in enumerate(UNSET)
        )
        + "\nif (is_used(Shared()) || is_used(*new (room) Shared)) self.observe(shared); }",
    )
    counts = observed_by_both(source, run_dir, f"{compiler} -isystem {tmp_path / 'system'}")
    assert counts == {"shared": [0]} | {f"form_{n}": [0] for n in range(len(UNSET))}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_constructor_zeroes_no_bytes_of_another_object(
    compiler: str, run_dir: Path, tmp_path: Path
) -> None:
    source = write_model(
        tmp_path,
        head="""#include <optional>
            #include <sstream>
            #include <variant>
            struct Empty { [[gnu::noinline]] Empty() {} };
            struct Twice : Empty { Twice() {} [[no_unique_address]] Empty other; };
            struct Number { int n = -1; };
            struct OverEmpty : Number, Empty { [[no_unique_address]] Twice last; };
            struct Padded { [[gnu::noinline]] Padded() {} double x; char end; };
            struct Small { char c = 5; };
            struct InPadding : Padded, virtual Small {};
            struct Left : virtual Number { Left() : copy(n) {} int copy; };
            struct Right : virtual Number { Right(int) {} };
            struct Diamond : Left, Right { Diamond() : Right(0) {} };
            struct Chooser { int Number::*which; std::string name; };
            struct Choosers { Chooser two[2]; };
            struct Itself { Itself() : Itself(3) { ++n; } Itself(int m) : n(m) {} int n; };""",
        members="halo::Observable right;",
        setup='right = world.min("right");',
        rule="""std::stringstream words;
            words << 12;
            std::variant<int, std::string> either = words.str();
            self.observe(right, (OverEmpty().n == -1) + (InPadding().c == 5) + (Diamond().copy == -1) +
                (Diamond().n == -1) + (Chooser().which == nullptr) + (Choosers().two[1].which == nullptr) +
                (Itself().n == 4) + (std::optional(std::get<1>(either)) == "12"));""",
    )
    assert observed_by_both(source, run_dir, compiler) == {"right": [8]}


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_static_is_checked_in_a_library_that_counts_as_the_systems(compiler: str, tmp_path: Path) -> None:
    """As CMake makes of an imported target's headers."""
    (tmp_path / "system").mkdir()
    (tmp_path / "system/library.hpp").write_text("double kept(double y) { static double x = y; return x; }\n")
    source = write_model(tmp_path, head="#include <library.hpp>", rule="kept(self.uniform());")
    env = {"HALO_CXX": f"{compiler} -isystem {tmp_path / 'system'}"}
    errors = halo("reference", *Scenario(source, 1).arguments(), env=env, code=1).errors
    assert "library.hpp:1 is initialised" in errors


@pytest.mark.parametrize("compiler", COMPILERS)
def test_tiny_classes_and_unreachable_locals_are_zero(compiler: str, run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head="""struct One { One() {} bool b; };
            struct Two { Two() : a(true) {} bool a, b; };
            struct Bare { bool a, b; };
            struct Heir : Bare { Heir() {} };
            struct Aimed { Aimed(int = 0) {} bool Bare::*which = nullptr; bool b; };
            struct Aims { Aimed first; std::string name; };
            [[gnu::noinline]] bool mark(bool& b) { return std::exchange(b, true); }
            template <class T> bool is_used(void* room) {
              mark((new (room) T)->b);
              return mark((new (room) T)->b);
            }
            [[gnu::noinline]] bool skipping(int k) {
              switch (k) { bool many[99]; default: return mark(many[50]); }
            }""",
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="""alignas(8) char room[16];
            self.observe(seen, is_used<One>(room) + 2 * is_used<Two>(room) + 4 * is_used<Heir>(room));
            self.observe(seen, 8 * is_used<Aimed>(room) + Aims().first.b);
            const bool first = skipping(int(self.step())), second = skipping(int(self.step()));
            self.observe(seen, 16 * (first || second));""",
    )
    assert observed_by_both(source, run_dir, compiler) == {"seen": [0]}


def test_a_class_with_a_pointer_to_a_member_is_zero_in_used_room(run_dir: Path, tmp_path: Path) -> None:
    source = write_model(
        tmp_path,
        head="struct Aimed { Aimed() {} int Aimed::*which; int n; }; struct Outer { Aimed first; };",
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="""alignas(8) char room[16];
            (new (room) Aimed)->n = 7;
            self.observe(seen, Outer().first.n + (new (room) Aimed)->n);
            self.observe(seen, Outer().first.which != nullptr);""",
    )
    assert observed_by_both(source, run_dir, "clang++") == {"seen": [0]}


def wrapped_gcc(folder: Path, script: str) -> str:
    (folder / "g++").write_text(f'#!/bin/sh\n{script}\nexec g++ "$@"\n')
    (folder / "g++").chmod(0o755)
    return str(folder / "g++")


def model_that_needs_the_plugin(folder: Path) -> Path:
    return write_model(
        folder,
        head="struct Unset { Unset() {} int n; }; int first(int a, int) { return a; }",
        members="halo::Observable seen;",
        setup='seen = world.max("seen");',
        rule="""int room = 7, count = 0;
            const auto next = [&] { return count++; };
            self.observe(seen, (new (&room) Unset)->n + first(next(), next()));""",
    )


def test_another_gcc_needs_no_headers_for_plugins(run_dir: Path, tmp_path: Path) -> None:
    """It is this g++ with another number, which is all that a plug-in can tell."""
    program, version = (
        subprocess.check_output(["g++", flag], text=True).strip()
        for flag in ("-print-prog-name=cc1plus", "-dumpfullversion")
    )
    other = Path(program).read_bytes().replace(f"{version}\0".encode(), f"{version[:-1]}9\0".encode())
    (tmp_path / "cc1plus").write_bytes(other)
    (tmp_path / "cc1plus").chmod(0o755)
    script = f'case "$*" in *-print-file-name=plugin*) echo plugin; exit;; esac; set -- -B{tmp_path} "$@"'
    source = model_that_needs_the_plugin(tmp_path)
    assert observed_by_both(source, run_dir, wrapped_gcc(tmp_path, script)) == {"seen": [0]}


def test_a_gcc_that_takes_no_plugins_is_refused(tmp_path: Path) -> None:
    compiler = wrapped_gcc(
        tmp_path, 'case "$*" in *-fplugin*) echo plugin support is disabled; exit 1;; esac'
    )
    source = model_that_needs_the_plugin(tmp_path)
    errors = halo("describe", source, env={"HALO_CXX": compiler}, code=2).errors
    assert "cannot load halo's plug-in" in errors and "plugin support is disabled" in errors
    (library := tmp_path / "library.cpp").write_text("int one() { return 1; }\n")
    words = ["compile-plainly", "--last=-DHALO_LIBRARY", "--", compiler, "-o", f"{library}.o", "-c", library]
    assert "cannot load halo's plug-in" in halo(*words, code=2).errors


@known_bug("a sound static that halo cannot prove so")
def test_a_static_may_use_an_argument_that_is_always_the_same(tmp_path: Path) -> None:
    head = "double twice(double y) { static const double x = 2 * y; return x; }"
    source = write_model(tmp_path, head=head, rule="self.move_by(self.jitter(twice(0.1)));")
    ran = halo("reference", *Scenario(source, 2).arguments(), code=None)
    expect("first caller" not in ran.errors, "it is refused")
    assert ran.code == 0
