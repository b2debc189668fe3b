#include "simulator/truth.h"

#include <algorithm>

#include "simulator/verdict.h"

namespace varve::sim {

Windows intersect(const Windows& first, const Windows& second) {
  Windows common;
  for (const Window& one : first) {
    for (const Window& other : second) {
      const Window both{std::max(one.from, other.from), std::min(one.to, other.to)};
      if (both.from <= both.to) common.push_back(both);
    }
  }
  return common;
}

std::string describe(const Windows& windows) {
  std::string text;
  for (const Window& window : windows) {
    text += fmt::format("{}from {} to {}", text.empty() ? "" : ", ", clock_text(window.from),
                        clock_text(window.to));
  }
  return text.empty() ? "at no time" : text;
}

void VolumeTruth::Change::apply_to(Image& image) const {
  image.resize(size);
  std::ranges::copy(content.view(), image.data() + offset);
}

size_t VolumeTruth::add(Change change, Timestamp sent) {
  change.apply_to(newest_);
  since_flush_.push_back(std::move(change));
  versions_.push_back({checksum(newest_), sent});
  return versions_.size() - 1;
}

size_t VolumeTruth::write(uint64_t offset, ByteView content, Timestamp sent) {
  return add({offset, Bytes::copy_of(content), newest_.size()}, sent);
}

size_t VolumeTruth::replace(Image image, Timestamp sent) {
  const uint64_t size = image.size();
  return add({0, Bytes(std::move(image)), size}, sent);
}

void VolumeTruth::mark_saved(size_t version, Timestamp when) {
  versions_.at(version).saved = when;
  saved_ = std::max(saved_, version);
  for (Version& allowed : allowed_) allowed.saved = std::min(allowed.saved, when);
}

void VolumeTruth::mark_flushed(size_t version) {
  for (; flushed_ < version; ++flushed_) {
    since_flush_.front().apply_to(at_flush_);
    since_flush_.pop_front();
  }
}

Windows VolumeTruth::windows_of(uint64_t digest, bool with_allowed) const {
  Windows windows;
  Timestamp replaced = Timestamp::max();
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    if (version->digest == digest) {
      if (windows.empty() || windows.back().from > replaced) windows.push_back({version->sent, replaced});
      windows.back().from = std::min(windows.back().from, version->sent);
    }
    replaced = std::min(replaced, version->saved);
  }
  for (const Version& allowed : allowed_) {
    if (with_allowed && (allowed.digest == digest || allowed.digest == kAnything))
      windows.push_back({allowed.sent, allowed.saved});
  }
  return windows;
}

bool VolumeTruth::has_bytes_since(size_t version, const Image& image) const {
  Image floor = at_flush_;
  std::vector<bool> explained(image.size());
  const auto explain = [&](uint64_t offset, ByteView content) {
    for (size_t i = 0; i < content.size() && offset + i < image.size(); ++i) {
      if (image[offset + i] == content[i]) explained[offset + i] = true;
    }
  };
  for (size_t i = 0; i < since_flush_.size(); ++i) {
    if (flushed_ + i < version) {
      since_flush_[i].apply_to(floor);
    } else {
      explain(since_flush_[i].offset, since_flush_[i].content);
    }
  }
  explain(0, floor);
  return std::ranges::find(explained, false) == explained.end();
}

}  // namespace varve::sim
