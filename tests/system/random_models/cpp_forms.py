"""Random models that also vary their C++: classes, constructors, statics, containers and captures.

Each rule checks these against what their source means, and throws if one differs.
"""

from .dice import Dice, block
from .model import RandomModel
from .records import Record

PRELUDE = """#include <complex>
#include <deque>
#include <map>
#include <memory_resource>
#include <mutex>
#include <numeric>
#include <optional>
#include <unordered_map>
#include <variant>
constexpr int axes = 3;
struct Aim { explicit Aim(int) {} };
struct Row { uint64_t at[12]; };
/// Leaves its own marks behind, for a later temporary to find.
template <class T> [[gnu::noinline]] void require_zeros(T&& object, const char* form) {
  volatile uint64_t* const at = &object.at[0];
  for (int i = 0; i < 12; ++i) {
    if (at[i] != 0) throw std::logic_error(form);
    at[i] = 7;
  }
}
"""
UNSET = [
    "uint64_t at[12];",
    "uint64_t first = std::min<uint64_t>(1, 2), *second, at[3 * 4];",
    "alignas(32) std::array<uint64_t, axes == 3 ? 12 : 1> at;",
    "std::array<uint64_t, axes < 3 ? 1 : 12> other, at;",
    "[[maybe_unused]] mutable std::conditional_t<(axes > 2), uint64_t, char> at[12];",
    "decltype(Row::at) at;",
    "union { char letter; uint64_t at[12]; };",
    "uint64_t *lent = at, (at)[12];",
    "uint64_t before[4000], at[12];",
    "std::array<std::enable_if_t<axes >= 3, uint64_t>, size_t{12}> at;",
]
OTHERS = [
    "std::unique_ptr<double[]> m$;",
    "std::function<double(int, int)> m$;",
    "std::map<int, std::vector<std::pair<int, int>>> m$;",
    "std::pmr::vector<int> m${1, 2};",
    "double (*m$)(double);",
    "unsigned m$ : 3, : 2;",
    "enum class E$ : uint8_t { a, b } m$;",
    "struct { int a; } m$;",
    "static constexpr bool m$ = axes < 4;",
    "static inline const std::vector<int> m${1};",
    "auto f$() const -> std::vector<int> { return {}; }",
    "template <class U = int, int N = 2> U f$(U u) const requires(N > 1) { return u; }",
    "struct T$ {}; bool operator<(T$) const { return true; }",
    "struct T$ {}; explicit operator T$() const { return {}; }",
    "struct T$ {}; int operator()(T$) const { return 1; }",
    "using A$ = std::pair<int, int>;",
    "private: int m$; public:",
    "static_assert(axes > 1);",
]
# The bases, the constructors, what follows the class, and how one is made. $ is its name.
CONSTRUCTORS = [
    ("", "$() {}", "", "$()"),
    ("", "$();", "$::$() = default;", "$()"),
    ("", "explicit $(int = 0) noexcept;", "inline $::$(int) noexcept {}", "$(1)"),
    ("", "using Own = $; $() : Own(1) {} $(int) {}", "", "$()"),
    ("", "template <class U> $(U) requires std::integral<U> {}", "", "$(1)"),
    ("", "int n; $() : n{axes > 2 ? 1 : 0} {} virtual ~$() = default;", "", "${}"),
    (": Aim", "using Aim::Aim;", "", "$(1)"),
    ("final : public Aim", "typedef Aim Base; $() : Base(1) {}", "", "$()"),
    ("", "$() try {} catch (...) {}", "", "$()"),
    ("", "$(std::initializer_list<int>) {}", "", "${1, 2}"),
    ("", "$() {} $(const $&) {} static $ copy() { const $ first; return first; }", "", "$::copy()"),
    (": std::less<>, Aim", "$(auto... n) : Aim(n...) {}", "", "*std::make_unique<$>(1)"),
    (": std::vector<int>", "using vector::vector;", "", "$(size_t{3})"),
    ("", "$() {}", "", "*std::optional<$>(std::in_place)"),
    (": virtual Aim", "$() : ::Aim(1) {}", "", "$()"),
]
# Each sets `x` to twice the parameter `gain`.
TWICE_GAIN = [
    "static const double x = 2 * gain;",
    "const double a = gain, b = 2 * a; static const std::vector t(3, b); const double x = t[2];",
    "const auto f = [&](int n) { return n * gain; }; static const auto x{f(2)};",
    "const auto& g = gain; static const std::map<int, double> t{{1, 2 * g}}; auto x = t.at(1);",
    "static double t[2]; [[maybe_unused]] static bool done = (t[1] = 2 * gain, true); auto x = t[1];",
    "static std::once_flag once; static double x; std::call_once(once, [&] { x = 2 * gain; });",
    "const double x = (std::complex(0.0, gain) * std::complex(0.0, -2.0)).real();",
    "const double x = stored();",
    "double x; switch (int(gain > 1e300)) { case 1: double y; y = 7; [[fallthrough]];"
    " default: x = 2 * gain + y; }",
    "if (gain < 1e300) goto on; double y; y = 7; on: const double x = 2 * gain + y;",
    "const std::deque<double> t(2, gain); const double x = std::accumulate(t.begin(), t.end(), 0.0);",
    "std::unordered_map<int, double> t; t[1] += gain, t[1] += gain; const double x = t[1];",
    "const double x = std::visit([](auto g) { return 2.0 * g; }, std::variant<int, double>(gain));",
    "static const std::vector<double> t(3'000'000, gain); const double x = t.front() + t.back();",
    "volatile double t[5000]; t[0] = gain; const double x = 2 * t[0] + t[4999];",
    "const std::array<double, 0> t{}; const double x = std::accumulate(t.begin(), t.end(), 2 * gain);",
    "struct Law { virtual double of(double g) const { return g; } };"
    " struct Twice : Law { double of(double g) const override { return 2 * Law::of(g); } };"
    " static const Twice law; const double x = static_cast<const Law&>(law).of(gain);",
]
CAPTURES = [
    "[&] { return world.radius / world.radius * 2 * gain; }",
    "[p = std::make_shared<double>(gain)] { return 2 * *p; }",
    "[t = std::pmr::vector<double>(9, gain), this] { return t[8] + gain; }",
]


class RandomCpp(RandomModel):
    PRELUDE = RandomModel.PRELUDE + PRELUDE

    def __init__(self, seed: int, wraps_operands: bool = False) -> None:
        self.forms = Dice(f"forms {seed}")
        self.helpers: list[str] = []
        self.checks = [self.draw_class(f"Helper{number}") for number in range(12)]
        for code in self.forms.sample(TWICE_GAIN, 8):
            self.checks.append(f'{{ {code} if (x != 2 * gain) throw std::logic_error("{code}"); }}')
        super().__init__(seed, wraps_operands)

    def draw_class(self, name: str) -> str:
        bases, constructors, after, made = (
            part.replace("$", name) for part in self.forms.choice(CONSTRUCTORS)
        )
        body = [form.replace("$", str(n)) for n, form in enumerate(self.forms.sample(OTHERS, 4))]
        body += [self.forms.choice(UNSET), constructors]
        self.forms.shuffle(body)
        self.helpers += [*block(f"struct {name} {bases}", body, "};"), after]
        return f'require_zeros({made}, "{name}");'

    def step(self, kind: Record) -> list[str]:
        head, *rest = super().step(kind)
        return [head, "  check_forms();", *rest]

    def declarations(self, setup: list[str]) -> list[str]:
        self.members += ["std::function<double()> stored;", *block("void check_forms() const", self.checks)]
        return [*self.helpers, *super().declarations([*setup, f"stored = {self.forms.choice(CAPTURES)};"])]
