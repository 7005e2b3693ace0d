#include "exchange/account.hpp"

#include "exchange/frame.hpp"

namespace halo {
namespace {

constexpr std::array counts_of_account{&StepReport::agents,
                                       &StepReport::births,
                                       &StepReport::deaths,
                                       &StepReport::agent_messages_sent,
                                       &StepReport::agent_messages_dropped,
                                       &StepReport::ghosts_sent,
                                       &StepReport::memory_bytes};

void put_run(Bytes& out, ByteView bytes) {
  put(out, uint64_t{bytes.size()});
  out.append(bytes);
}

Bytes get_run(Reader& in) { return Bytes(in.take(in.get<uint64_t>())); }

void put_chunks(Bytes& out, const std::vector<CompressedChunk>& chunks) {
  put(out, uint64_t{chunks.size()});
  for (const CompressedChunk& chunk : chunks) {
    put_run(out, chunk.bytes);
    put(out, uint64_t{chunk.plain_bytes});
    put(out, chunk.box);
    put(out, chunk.agents);
    put(out, chunk.digest);
  }
}

std::vector<CompressedChunk> get_chunks(Reader& in) {
  std::vector<CompressedChunk> chunks;
  for (auto left = in.get<uint64_t>(); left != 0; --left)
    chunks.push_back({get_run(in), in.get<uint64_t>(), in.get<Box>(), in.get<uint64_t>(), in.get<Digest>()});
  return chunks;
}

}  // namespace

Bytes Account::write() const {
  Bytes out = new_frame();
  for (const auto count : counts_of_account) put(out, report.*count);
  report.observations.write(out);
  put_run(out, report.globals);
  put(out, deal_hash);
  put_chunks(out, recorded);
  put_chunks(out, captured);
  put(out, uint64_t{blocks.size()});
  for (const Clump& block : blocks) put(out, block);
  for (const auto& [node, hash] : witnesses) put(out, node), put(out, hash);
  return out;
}

Account Account::read(const World& world, ByteView frame) {
  Reader in(after_header(frame));
  Account account;
  for (const auto count : counts_of_account) account.report.*count = in.get<uint64_t>();
  account.report.observations = Observations::read(world, in);
  account.report.globals = get_run(in);
  account.deal_hash = in.get<uint64_t>();
  account.recorded = get_chunks(in);
  account.captured = get_chunks(in);
  for (auto left = in.get<uint64_t>(); left != 0; --left) account.blocks.push_back(in.get<Clump>());
  while (in.left() != 0) {
    const auto node = in.get<NodeIndex>();
    account.witnesses[node] = in.get<uint64_t>();
  }
  return account;
}

void Account::add_to(StepReport& whole) {
  for (const auto count : counts_of_account) whole.*count += report.*count;
  whole.observations.merge(report.observations);
  if (!report.globals.empty()) whole.globals = std::move(report.globals);
  for (CompressedChunk& chunk : std::exchange(recorded, {})) whole.recorded.add_chunk(std::move(chunk));
}

}  // namespace halo
