#include "cli/claims.h"

#include <fcntl.h>

#include <ranges>

#include "base/io/descriptor.h"
#include "base/util/units.h"
#include "history/point.h"
#include "host/splitter/note_file.h"

namespace varve::cli {
namespace {

// `name` is a GROUP or a GROUP/VOLUME.
bool is_in(const std::string& name, const std::string& volume) {
  return (volume + "/").starts_with(name + "/");
}

// A node resolves the point, so a local time gets its zone here.
std::string with_zone(const std::string& text) {
  const Point point = parse_point(text);
  const auto* time = std::get_if<Timestamp>(&point);
  return time == nullptr ? text : format_time(*time);
}

}  // namespace

Claims parse_claims(const std::vector<std::string>& arguments,
                    const std::map<std::string, std::string>& paths, bool fills) {
  Claims claims;
  const auto add = [&](const std::string& name, std::string claim) {
    if (!claims.emplace(name, std::move(claim)).second)
      throw Error(ErrorCode::kUsage, "--from names {} twice", name);
  };
  const auto volumes = std::views::keys(paths);
  const auto count_in = [&](const std::string& name) {
    return std::ranges::count_if(volumes, std::bind_front(is_in, name));
  };
  const std::string first_group = splitter::VolumeName::parse(volumes.front()).group;
  for (const std::string& argument : arguments) {
    const size_t at = argument.find('@');
    if (at == std::string::npos)
      throw Error(ErrorCode::kUsage, "--from takes GROUP@POINT or GROUP/VOLUME@POINT, not {:?}", argument);
    const std::string names = argument.substr(0, at);
    const std::string source = names.substr(names.find('=') + 1);
    std::string target = names.substr(0, names.find('='));
    if (fills && names == source && count_in(target) == 0 && count_in(first_group) == std::ssize(paths) &&
        source.find('/') == std::string::npos)
      target = first_group;
    if (count_in(target) == 0)
      throw Error(ErrorCode::kUsage, "--from {:?} names none of the groups and volumes to protect", argument);
    const std::string point = with_zone(argument.substr(at + 1));
    if (target == source) {
      add(target, point);
      continue;
    }
    if (!fills) throw Error(ErrorCode::kUsage, "--from {:?} makes a clone, which needs --fill", argument);
    if ((target.find('/') == std::string::npos) != (source.find('/') == std::string::npos))
      throw Error(ErrorCode::kUsage, "--from {:?} must name two groups, or two volumes", argument);
    splitter::VolumeName::parse(source.find('/') == std::string::npos ? source + "/any" : source);
    add(target, fmt::format("{}@{}", source, point));
  }
  return claims;
}

std::vector<std::filesystem::path> create_missing_files(const Claims& claims,
                                                        const std::map<std::string, std::string>& paths) {
  std::vector<std::filesystem::path> made;
  for (const auto& [volume, path] : paths) {
    const auto names_it = [&](const auto& claim) { return is_in(claim.first, volume); };
    const std::filesystem::path whole = std::filesystem::absolute(path).lexically_normal();
    // A device that is missing must not become a file in memory.
    const bool is_device = whole.string().starts_with("/dev/") && !whole.string().starts_with("/dev/shm/");
    if (std::error_code ignored;
        std::ranges::none_of(claims, names_it) || exists(whole, ignored) || is_device)
      continue;
    Descriptor(whole, O_RDWR | O_CREAT | O_EXCL).sync();
    Descriptor(whole.parent_path(), O_RDONLY | O_DIRECTORY).sync();
    made.push_back(whole);
  }
  return made;
}

Claims claims_for_standby(Claims claims, Timestamp supersedes_until,
                          const std::map<std::string, std::string>& paths,
                          const std::filesystem::path& state) {
  Claims past;
  for (const auto& [volume, path] : paths) {
    const auto name = splitter::VolumeName::parse(volume);
    const splitter::Note note = splitter::read_note(state, name);
    const std::optional<splitter::Claim> claim = splitter::claim_for(claims, name);
    const bool is_position = claim && claim->source == name && claim->point.starts_with("position:");
    if (claim ? note.find_claim(claim->sum).has_value() : note.clean.in_log > supersedes_until)
      past[name.group] = is_position ? claim->point : "position:0";
  }
  // A clone's point is another group's.
  std::erase_if(claims, [](const auto& entry) { return entry.second.find('@') != std::string::npos; });
  past.merge(claims);
  return past;
}

}  // namespace varve::cli
