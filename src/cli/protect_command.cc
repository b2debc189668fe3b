#include "cli/protect_command.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/util/units.h"

namespace varve::cli {
namespace {

// As packaging/systemd/varve-protect.service.in has them.
constexpr std::string_view kStart =
    "varve protect --config /etc/varve/host.toml --state /var/lib/varve/splitter "
    "--listen unix:/run/varve/nbd.sock";

std::string quoted_for_shell(const std::string& word) {
  constexpr std::string_view kPlain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789@=:./_-";
  if (word.find_first_not_of(kPlain) == std::string::npos) return word;
  return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

}  // namespace

void ProtectCommand::add_restored(const std::string& group, Position position, const VolumePaths& paths,
                                  bool whole, const std::set<std::string>& retired) {
  whole = whole && retired.empty();
  const auto claim = [&](const std::string& name) {
    options_.insert(options_.end(), {"--from", fmt::format("{}@position:{}", name, position.value)});
  };
  if (whole && !paths.empty()) claim(group);
  for (const auto& [volume, path] : paths) {
    if (!whole && !retired.contains(volume)) claim(fmt::format("{}/{}", group, volume));
  }
  add_volumes(group, paths);
}

void ProtectCommand::add_volumes(const std::string& group, const VolumePaths& paths) {
  for (const auto& [volume, path] : paths)
    volumes_.push_back(fmt::format("{}/{}={}", group, volume, std::filesystem::absolute(path).string()));
}

std::vector<std::string> ProtectCommand::arguments() const {
  std::vector<std::string> words = options_;
  words.insert(words.end(), volumes_.begin(), volumes_.end());
  return words;
}

std::string ProtectCommand::line() const {
  std::string text(kStart);
  for (const std::string& word : arguments()) text += " " + quoted_for_shell(word);
  return text;
}

Json ProtectCommand::json() const {
  if (volumes_.empty()) return nullptr;
  return {{"command", line()}, {"arguments", arguments()}};
}

std::string ProtectCommand::advice() const {
  if (volumes_.empty()) return {};
  return "To go on from this, stop the volumes' old splitters, and run on their hosts: " + line();
}

}  // namespace varve::cli
