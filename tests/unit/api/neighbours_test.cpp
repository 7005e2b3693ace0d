// Which questions have their neighbours sorted, and what the others answer in any order.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <halo/halo.hpp>
#include <numeric>
#include <random>

#include "agents/exact_total.hpp"

namespace halo {
namespace {

using detail::Order;

struct Dot {
  double weight = 0;
  HALO_VISIBLE(weight)
};

/// Has neighbours with the ids 1, 2, 3 and so on, and shuffles them whenever it may.
class Shuffler final : public detail::Host {
 public:
  explicit Shuffler(std::vector<double> weights) : weights_(std::move(weights)), indices_(weights_.size()) {
    for (const double weight : weights_) {
      ids_.push_back({0, ids_.size() + 1});
      points_.push_back({weight, 0, 0, 0});
    }
    points_.push_back({0, 0, 0, 0});
    crowd_ = {ids_.data(), points_.data(), reinterpret_cast<const std::byte*>(weights_.data())};
    batch_ = {.host = this,
              .first = static_cast<uint32_t>(ids_.size()),
              .space = {.period = {INFINITY, INFINITY, INFINITY}},
              .crowds = &crowd_};
  }

  Neighbours<Dot> all() { return {batch_, 0, {}, 1}; }
  Order last_order = Order::any;

  std::span<const uint32_t> neighbours(size_t, detail::Sought, double, Order order) override {
    last_order = order;
    std::iota(indices_.begin(), indices_.end(), 0);
    if (order == Order::any) std::shuffle(indices_.begin(), indices_.end(), random_);
    return indices_;
  }
  double exact_total(std::span<const double> terms) override { return exact_sum(terms); }
  uint32_t find(size_t, uint32_t, Id) override { return detail::no_slot; }
  void draw(std::span<const Id>, uint64_t, detail::RandomWords*) override {}
  const detail::ExactSum* pair_sums(uint32_t) override { return nullptr; }
  std::span<const std::byte> inbox(size_t) override { return {}; }
  void send(const detail::AgentMessage&, std::span<const std::byte>) override {}
  void give_birth(size_t, uint32_t, Id, Vec3, const void*) override {}
  double concentration(uint32_t, const Vec3&) override { return 0; }
  Vec3 gradient(uint32_t, const Vec3&) override { return {}; }
  void deposit(uint32_t, const Vec3&, double, double) override {}
  void observe(uint32_t, double) override {}
  void record(size_t, uint32_t, std::span<const std::byte>) override {}

 private:
  std::vector<double> weights_;
  std::vector<uint32_t> indices_;
  std::vector<Id> ids_;
  std::vector<detail::Point> points_;
  detail::Crowd crowd_;
  detail::Batch batch_;
  std::mt19937_64 random_{1};
};

constexpr auto weight = [](Neighbour<Dot> other) { return other->weight; };

/// Compiled as a rule is, with all that it calls inlined.
[[gnu::flatten]] Order order_for(auto test) {
  Shuffler host({1, 2, 3});
  host.all().count(test);
  return host.last_order;
}

TEST(Neighbours, AFunctionWithSideEffectsGetsThemInOrder) {
  double total = 0;
  Id last;
  Random draws({}, 0);
  const std::vector<double> table(4);
  EXPECT_EQ(order_for([&](auto other) { return (total += other->weight) > 0; }), Order::by_id);
  EXPECT_EQ(order_for([into = &total](auto other) { return (*into = other->weight) > 0; }), Order::by_id);
  EXPECT_EQ(order_for([&](auto other) { return other->weight > 9 && (last = other.id()); }), Order::by_id);
  EXPECT_EQ(order_for([&](auto other) { return other->weight > 9 && draws.chance(0.5); }), Order::by_id);
  EXPECT_EQ(order_for([seen = 0.0](auto other) mutable { return (seen += other->weight) > 2; }),
            Order::by_id);
  EXPECT_EQ(order_for([&](auto other) { return table.at(static_cast<size_t>(other->weight)) > 0; }),
            Order::by_id);
  EXPECT_EQ(order_for(std::function([&](Neighbour<Dot>) { return ++total > 0; })), Order::by_id);
}

TEST(Neighbours, AFunctionThatOnlyReadsSparesTheSort) {
#if defined(HALO_SANITIZED) || !defined(__OPTIMIZE__)
  GTEST_SKIP()
      << "a sanitizer gives every function side effects, and only the optimiser can see that there are none";
#endif
  double limit = 1;
  std::vector<double> table(4);
  EXPECT_EQ(order_for([](auto other) { return other.offset().x > 0; }), Order::any);
  EXPECT_EQ(order_for([&](auto other) { return other->weight > limit + table[other.id().low]; }), Order::any);
  EXPECT_EQ(order_for([=](auto other) { return halo::exp(-other.distance()) > limit; }), Order::any);
}

TEST(Neighbours, TiesGoToTheLowerId) {
  Shuffler host({3, -2, 7, 2, -2, 7, 0.0, -0.0, 7});
  const auto is_not_zero = [](auto other) { return other->weight != 0; };
  for (int shuffle = 0; shuffle < 100; ++shuffle) {
    EXPECT_EQ(host.all().min(weight)->id().low, 2);
    EXPECT_EQ(host.all().max(weight)->id().low, 3);
    EXPECT_EQ(host.all().nearest()->id().low, 7);
    EXPECT_EQ(host.all().nearest(is_not_zero)->id().low, 2);
    EXPECT_EQ(host.all().min(weight, [](auto other) { return other->weight >= 0; })->id().low, 7);
    EXPECT_EQ(host.all().max([](auto other) { return other.id().low / 4; })->id().low, 8);
    EXPECT_FALSE(host.all().nearest([](auto other) { return other->weight > 7; }));
  }
}

TEST(Neighbours, AKeyThatIsNaNIsAnErrorWhereverItComes) {
  Shuffler host({1, std::nan(""), 2, 0});
  for (int shuffle = 0; shuffle < 50; ++shuffle) EXPECT_THROW(host.all().min(weight), std::out_of_range);
}

TEST(Neighbours, SumsAreExact) {
  std::mt19937_64 random(4);
  for (int trial = 0; trial < 3000; ++trial) {
    const int spread = 1 << trial % 12;
    std::vector<double> terms(trial % 40);
    for (double& term : terms) {
      const int exponent = static_cast<int>(random() % spread) - spread / 2 - 64;
      term = std::ldexp(static_cast<double>(static_cast<int64_t>(random())), exponent);
    }
    if (trial % 3 == 0 && !terms.empty()) terms.push_back(-*std::ranges::max_element(terms));
    Shuffler host(terms);
    ASSERT_EQ(host.all().sum(weight), exact_sum(terms)) << trial;
    ASSERT_EQ(host.all().sum([](auto other) { return -other.offset(); }), (Vec3{-exact_sum(terms), 0, 0}));
  }
  Shuffler overflowing({1.5e308, 1.5e308, -1.5e308, -1.5e308, 1});
  for (int shuffle = 0; shuffle < 50; ++shuffle) EXPECT_EQ(overflowing.all().sum(weight), 1);
  EXPECT_TRUE(std::isnan(Shuffler({1, INFINITY, -INFINITY}).all().sum(weight)));
  EXPECT_EQ(Shuffler({2e9, 2e9, -7}).all().sum([](auto other) { return static_cast<int>(other->weight); }),
            3999999993);
}

}  // namespace
}  // namespace halo
