// Plays the files in transcripts/ against real keepers. HALO_REWRITE=1 writes back what happened instead.
//
// A file has comments, commands, and under each command, indented, what must come of it. Nodes are letters.
// A node that no command names is paused, with its clock stopped, and what is sent to it waits.
//
//   keepers NODE...       the cluster file
//   start NODE...         starts or restarts them, so that the last one stands first
//   wipe NODE...          restarts them with empty disks
//   snapshot NODE...      copies their disks
//   restore NODE...       restarts them with those copies
//   wait SECONDS NODE...  their clocks run, and they hear nothing
//   run SECONDS NODE...   their clocks run, and they hear each other
//   deliver FROM TO       all that is waiting, shown but for repeats and followers' messages
//   lose FROM TO...       all that is waiting
//   persist NODE VALUE     as a coordinator there would
//   leave NODE...         as in a drain
//   disks NODE...         shows what they hold. A version is ROUND.SERIAL
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "unit/keeper/scripted_node.hpp"

namespace halo::keeping {
namespace {

using Words = std::vector<std::string>;

std::string names_of(const VoterIds& voter_ids) {
  std::set<Address> names;
  for (const VoterId& voter_id : voter_ids) names.insert(voter_id.address());
  return fmt::format("{}", fmt::join(names, " "));
}

std::string text_of(const Version& version) {
  return fmt::format("{}.{}", version.ballot().round(), version.serial());
}

std::string text_of(const RegisterState& register_state) {
  if (!register_state.has_version()) return "no register state";
  const std::string& committed_value = register_state.committed_value().value();
  return fmt::format(
      "register state {} (voters {}{}; {})", text_of(register_state.version()),
      names_of(register_state.voters()),
      register_state.outgoing().empty() ? "" : ", outgoing " + names_of(register_state.outgoing()),
      committed_value.empty() ? "no committed value" : committed_value);
}

std::string text_of(const Envelope& message) {
  switch (message.body_case()) {
    case Envelope::kVoteRequest:
      if (!message.vote_request().has_ballot()) return "would you vote?";
      return fmt::format("promise round {}", message.vote_request().ballot().round());
    case Envelope::kVote:
      if (message.vote().led()) return "I have a leader";
      return fmt::format("I have promised round {}{}", message.vote().promised().round(),
                         message.vote().has_register_state()
                             ? ", and hold " + text_of(message.vote().register_state())
                             : "");
    case Envelope::kWrite:
      if (message.write().has_register_state()) return "accept " + text_of(message.write().register_state());
      return fmt::format("heartbeat of round {}", message.write().ballot().round());
    case Envelope::kStatus:
      return fmt::format(
          "I have promised round {}, and synced {}", message.status().promised().round(),
          message.status().synced().has_ballot() ? text_of(message.status().synced()) : "nothing");
    default:
      return "";
  }
}

class Player {
 public:
  /// The transcript as it turns out.
  std::string play(const std::string& transcript) {
    std::istringstream lines(transcript);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(' ')) continue;
      result_ += line + '\n';
      if (line.empty() || line.starts_with('#')) continue;
      std::istringstream words(line);
      std::string command;
      words >> command;
      obey(command, Words(std::istream_iterator<std::string>(words), {}));
    }
    return result_;
  }

 private:
  void obey(const std::string& command, const Words& words) {
    if (command == "deliver") return deliver(words.at(0), words.at(1), /*shown=*/true);
    if (command == "persist") return node(words.at(0)).persist(words.at(1), ++revision_);
    if (command == "run" || command == "wait") {
      return pass(std::chrono::seconds(std::stoi(words.at(0))), {words.begin() + 1, words.end()},
                  command == "run");
    }
    for (const std::string& name : words) {
      if (command == "keepers") {
        file_.keepers.push_back({name});
      } else if (command == "start" || command == "wipe" || command == "restore") {
        std::erase_if(mail_, [&](const auto& queue) { return queue.first.second == name; });
        command == "restore" ? node(name).start_from_snapshot() : node(name).start(command == "wipe");
      } else if (command == "snapshot") {
        node(name).take_snapshot();
      } else if (command == "lose") {
        mail_.erase({words[0], name});
      } else if (command == "leave") {
        node(name).leave();
      } else if (command == "disks") {
        say(fmt::format("{}: {}", name, text_of(node(name).saved().register_state())));
      } else {
        FAIL() << "there is no command " << command;
      }
    }
  }

  void pass(Duration time, const Words& names, bool connected) {
    constexpr Duration slice = 10ms;
    for (; time > 0s; time -= slice) {
      for (const std::string& from : names) {
        for (const std::string& to : names) {
          if (connected) deliver(from, to, /*shown=*/false);
        }
      }
      for (const std::string& name : names) node(name).wait(slice);
    }
  }

  void deliver(const Address& from, const Address& to, bool shown) {
    std::set<std::string> said = {""};
    for (Bytes& bytes : std::exchange(mail_[{from, to}], {})) {
      Envelope message;
      ASSERT_TRUE(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
      if (shown && said.insert(text_of(message)).second)
        say(fmt::format("{} > {}: {}", from, to, text_of(message)));
      node(to).receive(from, std::move(bytes));
    }
  }

  ScriptedNode& node(const Address& name) {
    return nodes_.try_emplace(name, name, file_, mail_, [this](const std::string& line) { say(line); })
        .first->second;
  }

  void say(const std::string& line) { result_ += "    " + line + '\n'; }

  ClusterFile file_{.identity = "transcript", .etcd_members = 1};
  Mail mail_;
  std::string result_;
  Store::Revision revision_ = 0;
  std::map<Address, ScriptedNode> nodes_;
};

class Transcript : public testing::TestWithParam<std::string> {};

TEST_P(Transcript, HappensAsWritten) {
  spdlog::set_level(spdlog::level::off);
  const auto path = std::filesystem::path(HALO_TESTS_DIR) / "unit/keeper/transcripts" / (GetParam() + ".txt");
  std::ostringstream written;
  written << std::ifstream(path).rdbuf();
  ASSERT_NE(written.str(), "");
  const std::string happened = Player().play(written.str());
  if (std::getenv("HALO_REWRITE") != nullptr) std::ofstream(path) << happened;
  EXPECT_EQ(happened, written.str());
}

INSTANTIATE_TEST_SUITE_P(, Transcript,
                         testing::Values("commit", "deposed_leader", "early_votes", "two_empty_disks",
                                         "wiped_after_a_drain", "bootstrapped_once",
                                         "old_disk_beside_a_sleeper"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace halo::keeping
