#include "host/splitter/claim.h"

#include "base/util/bytes.h"
#include "base/util/error.h"
#include "base/util/names.h"

namespace varve::splitter {

VolumeName VolumeName::parse(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) throw Error(ErrorCode::kUsage, "{:?} is not GROUP/VOLUME", text);
  VolumeName name{std::string(text.substr(0, slash)), std::string(text.substr(slash + 1))};
  check_name("group", name.group);
  check_name("volume", name.volume);
  return name;
}

std::optional<Claim> claim_for(const Claims& claims, const VolumeName& name) {
  const bool is_of_group = !claims.contains(name.text());
  const auto option = claims.find(is_of_group ? name.group : name.text());
  if (option == claims.end()) return std::nullopt;
  std::string text = option->second;
  Claim claim{name, text, is_of_group};
  if (const size_t at = text.find('@'); at != std::string::npos) {
    const std::string source = text.substr(0, at);
    claim.source =
        source.find('/') == std::string::npos ? VolumeName{source, name.volume} : VolumeName::parse(source);
    claim.point = text.substr(at + 1);
    text = claim.source.text() + "@" + claim.point;
  }
  claim.sum = checksum(Bytes(std::move(text))) | 1;
  return claim;
}

std::optional<Claim> DiskTerms::claim_for(const VolumeName& name) const {
  std::optional<Claim> claim = splitter::claim_for(claims, name);
  if (claim) {
    claim->order = order;
    claim->sum ^= order << 1;
  }
  return claim;
}

}  // namespace varve::splitter
