#include "output/export/part_writer.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "base/descriptor.hpp"
#include "model/schema.hpp"
#include "platform/real/child_process.hpp"

namespace halo {
namespace {

struct PartOrder {
  PartFormat format = PartFormat::hdf5;
  Selection selection;
  double time = 0;

  /// In CBOR, since a box may be infinite.
  std::string encode() const {
    const auto& [low, high] = selection.box;
    std::string bytes;
    nlohmann::json::to_cbor({{"format", format},
                             {"box", {low.x, low.y, low.z, high.x, high.y, high.z}},
                             {"kinds", selection.kinds},
                             {"fields", selection.fields},
                             {"sample", selection.sample},
                             {"time", time}},
                            bytes);
    return bytes;
  }

  /// Throws nlohmann::json::exception.
  static PartOrder decode(const std::string& bytes) {
    const auto json = nlohmann::json::from_cbor(bytes);
    const std::array<double, 6> at = json.at("box");
    return {json.at("format"),
            {.box = {{at[0], at[1], at[2]}, {at[3], at[4], at[5]}},
             .kinds = json.at("kinds"),
             .fields = json.at("fields"),
             .sample = json.at("sample"),
             .groups = {Table::Group::agents, Table::Group::messages}},
            json.value("time", 0.0)};
  }
};

// The writer is sent the schema, the PartOrder, the chunks, and an empty frame. It answers with one frame:
// why it has failed, or nothing.

/// Returns false if the other end is gone.
bool send_frame(int socket, ByteView frame) {
  const uint64_t length = frame.size();
  for (ByteView rest : {ByteView(std::as_bytes(std::span(&length, 1))), frame}) {
    while (!rest.empty()) {
      const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, rest.data(), rest.size(), MSG_NOSIGNAL));
      if (sent < 0) return false;
      rest = rest.subspan(sent);
    }
  }
  return true;
}

Bytes receive_frame(int socket) {
  const auto receive = [socket](size_t count) {
    Bytes bytes(count);
    for (size_t filled = 0; filled < count;) {
      const ssize_t got = TEMP_FAILURE_RETRY(read(socket, &bytes[filled], count - filled));
      if (got <= 0) throw std::runtime_error("the process that writes it has ended");
      filled += got;
    }
    return bytes;
  };
  return receive(load<uint64_t>(receive(sizeof(uint64_t)).data()));
}

class PartConverter final : public ChunkConverter {
 public:
  PartConverter(ModelPtr model, std::string conversion)
      : model_(std::move(model)), conversion_(std::move(conversion)) {}

  void begin(const std::string& file) override {
    const Descriptor output(open(file.c_str(), O_PATH | O_CLOEXEC));
    std::array<int, 2> ends{};
    if (!output.is_open() || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
      throw std::system_error(errno, std::generic_category());
    socket_ = Descriptor(ends[0]);
    const Descriptor input(ends[1]);
    writer_.emplace(std::vector<std::string>{"/proc/self/exe", std::string(part_writer_option)},
                    input.number(), output.number());
    send(view_of(schema_of(*model_).SerializeAsString()));
    send(view_of(conversion_));
  }

  void add(Bytes chunk) override { send(chunk); }

  void finish() override {
    send({});
    if (const Bytes failure = receive_frame(socket_.number()); !failure.empty())
      throw std::runtime_error(string_of(failure));
  }

 private:
  void send(ByteView frame) const {
    if (!send_frame(socket_.number(), frame))
      throw std::runtime_error(string_of(receive_frame(socket_.number())));
  }

  const ModelPtr model_;
  const std::string conversion_;
  Descriptor socket_;
  std::optional<ChildProcess> writer_;
};

}  // namespace

std::shared_ptr<ChunkConverter> make_part_converter(ModelPtr model, std::string conversion) {
  return std::make_shared<PartConverter>(std::move(model), std::move(conversion));
}

Conversion conversion_for(const World& world, Selection selection, PartFormat format, double time) {
  selection.box = box_of_part(world, selection);
  return {PartOrder{format, std::move(selection), time}.encode(), make_part_converter};
}

void be_part_writer() {
  std::unique_ptr<RowWriter> writer;  // is never destroyed, since that would close a failed file
  try {
    stored::Schema schema;
    if (!schema.ParseFromString(string_of(receive_frame(STDIN_FILENO)))) throw Corrupt("there is no schema");
    const ModelPtr model = model_to_read(schema);
    const PartOrder order = PartOrder::decode(string_of(receive_frame(STDIN_FILENO)));
    const std::vector<Table> tables = chosen_tables(model->world, order.selection);
    const char* const file = "/proc/self/fd/1";
    writer = order.format == PartFormat::vtkhdf ? vtkhdf_part_writer(file, tables, order.time)
                                                : hdf5_part_writer(file, model->world, tables);
    for (Bytes chunk; !(chunk = receive_frame(STDIN_FILENO)).empty();) {
      if (const std::optional<Rows> rows = rows_in(model->world, tables, order.selection, chunk))
        writer->convert (*rows)();
    }
    writer->close();
    send_frame(STDIN_FILENO, {});
  } catch (const std::exception& error) {
    send_frame(STDIN_FILENO, view_of(error.what()));
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace halo
