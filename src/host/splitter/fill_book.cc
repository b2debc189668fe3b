#include "host/splitter/fill_book.h"

#include <spdlog/spdlog.h>

#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve::splitter {
namespace {

constexpr const char* kFile = "fills";
constexpr SealedKind kKind{"varve fills", 1};

std::map<std::string, FillEntry> open_entries(const std::optional<Bytes>& sealed) {
  try {
    if (sealed) return decode<std::map<std::string, FillEntry>>(kKind.open(*sealed));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::warn("ignoring the damaged state file {}", kFile);
  }
  return {};
}

std::string point_of(const std::string& claim) { return claim.substr(claim.find('@') + 1); }

}  // namespace

FillBook::FillBook(Disk& disk, const std::map<std::string, std::string>& claims) : disk_(disk) {
  for (const auto& [name, claim] : claims) points_.insert(point_of(claim));
}

Task<> FillBook::save() { return disk_.save(kFile, kKind.seal(encode(entries_))); }

Task<bool> FillBook::enrol(std::string claim, GroupId group, std::string volume) {
  const auto turn = co_await turn_.acquire();
  if (entries_.empty()) {
    entries_ = open_entries(co_await disk_.load(kFile));
    std::erase_if(entries_, [this](const auto& entry) { return !points_.contains(point_of(entry.first)); });
  }
  FillEntry& entry = entries_[claim];
  if (entry.group != group || (!entry.position && !new_.contains(claim))) {
    entry = {group};
    new_.insert(claim);
  }
  if (new_.contains(claim)) {
    entry.volumes.insert(volume);
    if (entry.position) co_await save();
  }
  co_return entry.volumes.contains(volume);
}

Task<> FillBook::act(std::string claim, Timestamp asked, Begin begin) {
  FillEntry& entry = entries_.at(claim);
  if (const auto first = co_await acting_.try_emplace(claim, 1).first->second.acquire(); !entry.position) {
    const Position found = co_await begin(entry);
    const auto turn = co_await turn_.acquire();
    entry.position = found;
    entry.asked = asked;
    co_return co_await save();
  }
  co_await begin(entry);
}

}  // namespace varve::splitter
