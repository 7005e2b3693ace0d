#include "cluster/orders.hpp"

#include <algorithm>

namespace halo {
namespace {

constexpr int most_listed_orders = 32;

}  // namespace

Order new_order(const RunMetadata& run, uint64_t random) {
  Order order;
  order.set_id(random);
  order.set_earlier_orders(run.unlisted_orders() + run.orders_size());
  return order;
}

Order latest_order(const RunMetadata& run) {
  if (run.orders().empty()) return {};
  Order order = new_order(run, *run.orders().rbegin());
  order.set_earlier_orders(order.earlier_orders() - 1);
  return order;
}

bool has_obeyed(const RunMetadata& run, const Order& order) {
  return std::ranges::count(run.orders(), order.id()) > 0;
}

bool is_too_old(const RunMetadata& run, const Order& order) {
  return order.earlier_orders() < run.unlisted_orders();
}

void note_order(RunMetadata& run, uint64_t id) {
  if (std::ranges::count(run.orders(), id) > 0) return;
  run.add_orders(id);
  if (run.orders_size() <= most_listed_orders) return;
  run.mutable_orders()->erase(run.orders().begin());
  run.set_unlisted_orders(run.unlisted_orders() + 1);
}

}  // namespace halo
