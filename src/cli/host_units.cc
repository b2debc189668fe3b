#include "cli/host_units.h"

#include <fmt/ranges.h>

#include <cctype>

#include "base/runtime/child.h"
#include "base/util/error.h"
#include "config/text.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUnits = "/etc/systemd/system";
constexpr std::string_view kAttachUnitsBegin = "varve-attach@";

// As systemd-escape does it, for a text that begins with a letter or a digit.
std::string escape_for_unit(std::string_view text) {
  std::string escaped;
  for (const unsigned char letter : text) {
    if (letter == '/') {
      escaped += '-';
    } else if ((letter < 0x80 && std::isalnum(letter) != 0) || letter == ':' || letter == '_' ||
               letter == '.') {
      escaped += static_cast<char>(letter);
    } else {
      escaped += fmt::format("\\x{:02x}", letter);
    }
  }
  return escaped;
}

}  // namespace

std::string attach_unit(const std::string& volume) {
  return fmt::format("{}{}.service", kAttachUnitsBegin, escape_for_unit(volume));
}

std::vector<std::string> enabled_attach_units() {
  std::vector<std::string> units;
  std::error_code absent;
  for (const auto& link : fs::directory_iterator(fs::path(kUnits) / "multi-user.target.wants", absent)) {
    if (std::string name = link.path().filename(); name.starts_with(kAttachUnitsBegin))
      units.push_back(std::move(name));
  }
  std::ranges::sort(units);
  return units;
}

Task<> systemctl(std::vector<std::string> words) {
  words.insert(words.begin(), "systemctl");
  Child child(words);
  if (co_await child.wait() == 0) co_return;
  throw Error(ErrorCode::kFailed,
              "`{}` failed, and `journalctl -u 'varve-*'` may say why. Then run this again",
              fmt::join(words, " "));
}

Task<> start_splitter_after(service::AddedVolumes volumes) {
  std::string lines;
  for (const auto& [name, volume] : volumes) {
    const std::string path = fs::path(volume.path).lexically_normal();
    std::error_code absent;
    if (path.starts_with("/dev/") && !fs::is_regular_file(path, absent))
      lines += fmt::format("Wants={0}.device\nAfter={0}.device\n", escape_for_unit(path.substr(1)));
  }
  const fs::path file = fs::path(kUnits) / fmt::format("{}.d", kSplitterUnit) / "primaries.conf";
  if (lines.empty()) {
    if (!fs::remove(file)) co_return;
  } else {
    fs::create_directories(file.parent_path());
    write_private_file(file, "# Written by `varve host setup`.\n[Unit]\n" + lines);
    fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  }
  co_await systemctl({"daemon-reload"});
}

}  // namespace varve::cli
