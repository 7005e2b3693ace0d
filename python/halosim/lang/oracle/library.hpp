// Lets the cell library act on an agent that lives in CPython. library.py adds a function for each call.
#include <halo/cell.hpp>

/// Stands for every kind. The library finds three fields by name, and knows others by their place.
struct Any {
  halo::cell::Body body;
  halo::cell::Cycle cycle;
  halo::cell::Death death;
  alignas(8) std::array<std::array<std::byte, 32>, 64> room;
};

/// Stands for every kind in a force.
struct Ball {
  float radius = 0;
  halo::cell::Attachment attachment;
  halo::cell::Sisters sisters;
  HALO_VISIBLE(radius, attachment, sisters)
};

template <>
struct halo::Neighbour<Any> {
  Id id() const { return id_; }
  Id id_;
};
template <>
struct halo::Found<Any> : std::optional<Neighbour<Any>> {};

template <class Message>
struct Letter {
  halo::Id sender() const { return from; }
  const Message* operator->() const { return &message; }
  halo::Id from;
  Message message;
};
template <class Message>
const char* name_of;

void carry(auto& wire, halo::Neighbour<Any>& other) { carry(wire, other.id_); }
void carry(auto& wire, halo::Found<Any>& found) {
  halo::Id id = found ? found->id() : halo::Id{};
  carry(wire, id);
  id ? void(found.emplace(id)) : found.reset();
}
template <class Message>
void carry(auto& wire, Letter<Message>& letter) {
  carry(wire, letter.from), carry(wire, letter.message);
}
// A handle's index is its place in Python's list of them.
void carry(auto& wire, halo::Substance& handle) { carry(wire, handle.index), carry(wire, handle.every); }
void carry(auto& wire, halo::PairSum& handle) { carry(wire, handle.index); }

static Any any;
static halo::detail::TurnNotes notes;
static std::vector<halo::detail::PairSumSpec> terms;

/// One call of the library. Whenever it asks Python, it first tells it of the records that it may change.
class Call {
 public:
  Call(Reader& in, Answer answer) : in_(in), answer_(answer) {
    if (take<bool>(in)) notes = {};
  }

  template <class Record>
  Record& lend(Record& record) {
    carry(in_, record);
    lent_.push_back([&record](Writer& writer) { carry(writer, record); });
    return record;
  }
  template <class Record>
  Record& lend() {
    return lend(*new (&any.room.at(take<size_t>(in_))) Record);
  }

  Reader ask(const std::string& question, auto... values) {
    Writer changed;
    for (const auto& write : lent_) write(changed);
    if (!lent_.empty()) ::ask(answer_, "changed", changed.words);
    return ::ask(answer_, question.c_str(), values...);
  }
  template <class Result>
  Result get(const std::string& question, auto... values) {
    Reader reader = ask(question, values...);
    return take<Result>(reader);
  }

 private:
  Reader& in_;
  Answer answer_;
  std::vector<std::function<void(Writer&)>> lent_;
};

template <>
class halo::Agent<Any> : public Random {
 public:
  Agent(Reader& in, Call& call) : Random{take<Id>(in), take<Id>(in).low}, call_(call) {
    for (auto drawn = take<size_t>(in); drawn > 0; --drawn) uniform();
  }
  void tell_draws() const { call_.ask("drawn", drawn_); }

  Any* operator->() const { return &any; }
  Any& operator*() const { return any; }
  detail::TurnNotes& turn_notes() const { return notes; }
  Id id() const { return sole_owner_; }
  void when(bool condition, auto body) const { condition ? body() : void(); }

  uint64_t step_for_pacing() const { return call_.get<uint64_t>("step"); }
  Vec3 random_heading() { return call_.get<Vec3>("heading", random_direction()); }
  void move_by(Vec3 offset) { call_.ask("move_by", offset); }
  void die() { call_.ask("die"); }
  Id give_birth(const Any&, Vec3 offset) { return call_.get<Id>("give_birth", offset); }
  void consume(Substance what, double clearance) { call_.ask("consume", what.index, clearance); }
  double concentration(Substance of) const { return call_.get<double>("concentration", of.index); }
  Vec3 gradient(Substance of) const { return call_.get<Vec3>("gradient", of.index); }
  Sum sum(PairSum which) const { return {call_.get<Vec3>("sum", which.index)}; }
  Sum sum_or_nan(PairSum which) const { return sum(which); }

  template <class>
  Found<Any> find(Id id) const {
    return call_.get<Found<Any>>("find", id);
  }
  template <class>
  auto neighbours(double range) const {
    return call_.get<std::vector<Neighbour<Any>>>("neighbours", range);
  }
  template <class Message>
  auto messages() const {
    return call_.get<std::vector<Letter<Message>>>(std::string("read ") + name_of<Message>);
  }
  template <class Message>
  void send(const Neighbour<Any>& to, Message message) {
    call_.ask(std::string("send ") + name_of<Message>, to, message);
  }
  void send_to_self(auto message) { send({id()}, message); }

 private:
  Call& call_;
};

/// An empty world with the same space. Python's gets whatever the library adds to it.
struct LentWorld : halo::World {
  explicit LentWorld(Reader& in) {
    size = take<halo::Vec3>(in);
    for (halo::Wall& wall : walls) carry(in, wall);
    halo::detail::index_of<Ball> = 0;
    extents.resize(1);
  }

  void tell(Call& call) const {
    for (const halo::detail::PairSumSpec& sum : pair_sums) {
      call.ask("term", terms.size(), sum.quantum, sum.antisymmetric, sum.terms[0].takes_floats);
      terms.push_back(sum);
    }
    for (const auto& [given, handle] : substances) {
      call.ask("substance", std::vector(given.name.begin(), given.name.end()),
               std::vector(given.voxels.begin(), given.voxels.end()),
               std::vector(given.walls.begin(), given.walls.end()), given.diffusion, given.decay,
               given.time_step, given.every, given.steady, given.wall_value, given.initial({}));
    }
  }
};

/// It can only say where it lies.
struct LentPlot : private halo::detail::Nursery, halo::Plot {
  explicit LentPlot(Reader& in) : Plot{plots_in(in), take<uint64_t>(in), {}, 0, *this} {}

  static halo::detail::Plots plots_in(Reader& in) {
    const halo::Box whole{take<halo::Vec3>(in), take<halo::Vec3>(in)};
    const auto side = take<double>(in);
    LentWorld world(in);
    world.plot_side = side;
    return world.plots_of(whole);
  }
  void add(uint32_t, halo::Id, halo::Vec3, const void*) override {}
};

FOR_PYTHON(term) {
  const halo::detail::PairSumSpec& sum = terms.at(take<size_t>(in));
  std::array<halo::Id, 2> ids;
  std::array<halo::Visible<Ball>, 2> shown;
  for (size_t i = 0; i < 2; ++i) {
    ids[i] = take<halo::Id>(in);
    const Ball ball{take<float>(in), {take<halo::Id>(in)}, {take<halo::Id>(in), take<float>(in)}};
    ball.halo_show(shown[i]);
  }
  const halo::detail::Crowd crowd{ids.data(), nullptr, reinterpret_cast<const std::byte*>(shown.data())};
  const uint32_t self = 0, other = 1;
  int32_t x = 0, y = 0, z = 0;
  const auto evaluate = [&](auto offset) {
    sum.terms[0].evaluate(
        {1, crowd, crowd, &self, &other, &offset.x, &offset.y, &offset.z, 1 / sum.quantum, &x, &y, &z},
        halo::detail::Simd::scalar);
  };
  sum.terms[0].takes_floats ? evaluate(take<halo::Vec3f>(in)) : evaluate(take<halo::Vec3>(in));
  ask(answer, "result", x * sum.quantum, y * sum.quantum, z * sum.quantum);  // a bad term is beyond all
}
