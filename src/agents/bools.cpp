#include "agents/bools.hpp"

namespace halo {

Bools Bools::of_record(const Schema& schema, size_t at) {
  Bools bools;
  for (const detail::Field& field : schema.fields) bools.add(field, at + field.offset);
  return bools;
}

Bools Bools::of_visible(const Schema& schema, size_t at) {
  Bools bools;
  for (const detail::Field& field : schema.fields) {
    if (field.visible) bools.add(field, at + field.visible_offset);
  }
  return bools;
}

void Bools::add(const detail::Field& field, size_t at) {
  if (field.scalar != detail::Scalar::boolean) return;
  for (size_t flag = 0; flag < field.count; ++flag) offsets_.push_back(at + flag);
}

void Bools::check(ByteView rows, size_t row_bytes) const {
  if (offsets_.empty()) return;
  std::byte all{};
  for (size_t row = 0; row + row_bytes <= rows.size(); row += row_bytes) {
    for (const size_t offset : offsets_) all |= rows[row + offset];
  }
  if (all > std::byte{1}) throw Corrupt("a bool is neither true nor false");
}

void check_agent_messages(const World& world, ByteView agent_messages) {
  std::vector<Bools> bools;
  for (const Schema& schema : world.messages) bools.push_back(Bools::of_record(schema, sizeof(AgentMessage)));
  const size_t agent_message_bytes = world.agent_message_bytes();
  for (Reader in(agent_messages); in.left() != 0;) {
    const ByteView row = in.take(agent_message_bytes);
    const auto type = load<AgentMessage>(row.data()).type;
    if (type >= bools.size()) throw Corrupt("an agent message is of no known type");
    bools[type].check(row, agent_message_bytes);
  }
}

}  // namespace halo
