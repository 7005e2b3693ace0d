#include "keeper/recovery.hpp"

#include "keeper/keeping.pb.h"

namespace halo {

Recovery::Recovery(Loop& loop, Network& network, const std::vector<Address>& contacts,
                   std::vector<std::string> gone, std::function<void(const std::string&)> progress,
                   uint64_t founded)
    : loop_(loop),
      network_(network),
      contacts_(contacts.begin(), contacts.end()),
      gone_(std::move(gone)),
      progress_(std::move(progress)),
      founded_(founded) {
  network_.listen(
      Lane::keeper,
      {lifetime_.guard([this](const Address&, const Bytes& bytes) { heard(bytes); }), [](const Address&) {}});
  declare();
}

void Recovery::declare() {
  keeping::Envelope envelope;
  envelope.set_founded(founded_);
  envelope.mutable_declare()->mutable_gone()->Assign(gone_.begin(), gone_.end());
  for (const Address& contact : contacts_) {
    network_.send(contact, Lane::keeper, bytes_of(envelope.SerializeAsString()));
  }
  loop_.after(std::chrono::milliseconds(500), lifetime_.guard([this] { declare(); }));
}

void Recovery::heard(ByteView message) {
  keeping::Envelope envelope;
  if (!envelope.ParseFromArray(message.data(), static_cast<int>(message.size()))) return;
  // Once one node has told of the founding, a store that was formed without it is no success.
  if (founded_ == 0) founded_ = envelope.founded();
  if (envelope.founded() != founded_) return;
  const keeping::View& view = envelope.view();
  contacts_.insert(view.witnesses().begin(), view.witnesses().end());
  if (view.generation() != 0) {
    lifetime_.cancel();
    progress_("");
  } else if (!view.waiting().empty() && reported_.insert(view.waiting()).second) {
    progress_(view.waiting());
  }
}

}  // namespace halo
