#include "simulator/truth.h"

#include <algorithm>
#include <utility>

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
  copy_bytes(content.view(), image.data() + offset);
}

size_t VolumeTruth::add(Change change, Timestamp sent) {
  change.apply_to(newest_);
  since_save_.push_back(std::move(change));
  versions_.push_back({checksum(newest_), sent});
  return versions_.size() - 1;
}

size_t VolumeTruth::write(uint64_t offset, ByteView content, Timestamp sent) {
  const size_t version = add({offset, Bytes::copy_of(content), newest_.size()}, sent);
  versions_[version].is_write = true;
  if (!meddled_) return version;
  for (size_t i = offset; i < std::min(offset + content.size(), never_written_.size()); ++i)
    never_written_[i] = false;
  std::vector<bool> is_foreign = versions_[version - 1].meddled->is_foreign;
  std::fill_n(is_foreign.begin() + static_cast<ptrdiff_t>(offset), content.size(), false);
  note_foreign(std::move(is_foreign));
  return version;
}

size_t VolumeTruth::replace(Image image, Timestamp sent) {
  const uint64_t size = image.size();
  const size_t version = add({0, Bytes(std::move(image)), size}, sent);
  if (meddled_) note_foreign(versions_[std::max(saved_, *meddled_)].meddled->is_foreign);
  return version;
}

size_t VolumeTruth::meddle(const Image& before, Image image, Timestamp when) {
  std::vector<bool> is_foreign(image.size());
  for (const Image* known : {&before, &std::as_const(newest_)}) {
    for (size_t i = 0; i < image.size(); ++i) {
      if (i >= known->size() || (*known)[i] != image[i]) is_foreign[i] = true;
    }
  }
  around_meddling_ = images_since_saved();
  around_meddling_.insert(around_meddling_.end(), {before, image});
  meddled_ = replace(std::move(image), when);
  never_written_ = is_foreign;
  note_foreign(std::move(is_foreign));
  return *meddled_;
}

void VolumeTruth::note_foreign(std::vector<bool> is_foreign) {
  is_foreign.resize(newest_.size());
  versions_.back().meddled = std::make_shared<Meddled>(newest_, std::move(is_foreign));
}

bool VolumeTruth::is_either_writers(size_t offset, uint8_t byte) const {
  return std::ranges::any_of(around_meddling_, [&](const Image& image) {
    return byte == (offset < image.size() ? image[offset] : 0);
  });
}

bool VolumeTruth::has_foreign_bytes() const {
  if (!meddled_) return false;
  const Image& left = versions_[*meddled_].meddled->image;
  for (size_t i = 0; i < std::min(left.size(), newest_.size()); ++i) {
    if (never_written_[i] && newest_[i] == left[i]) return true;
  }
  return false;
}

bool VolumeTruth::has_saved_write_within(Window when) const {
  return std::ranges::any_of(versions_, [&](const Version& one) {
    return one.is_write && when.from < one.sent && one.saved < when.to;
  });
}

// A start adds a version too, even if it finds the bytes as they were.
bool VolumeTruth::was_changed_within(Window when) const {
  return std::ranges::adjacent_find(versions_, [&](const Version& before, const Version& one) {
           return when.from < one.sent && one.sent < when.to && (one.is_write || one.digest != before.digest);
         }) != versions_.end();
}

Timestamp VolumeTruth::first_sent_well_after(Timestamp time) const {
  Timestamp first = Timestamp::max();
  for (const Version& one : versions_) {
    if (one.sent <= time) continue;
    if (!one.is_write || one.saved == Timestamp::max() || one.sent - time > one.saved - one.sent)
      first = std::min(first, one.sent);
  }
  for (const Version& one : allowed_) {
    if (one.sent > time) first = std::min(first, one.sent);
  }
  return first;
}

void VolumeTruth::mark_saved(size_t version, Timestamp when) {
  versions_.at(version).saved = when;
  for (; saved_ < version; ++saved_) {
    since_save_.front().apply_to(at_save_);
    since_save_.pop_front();
  }
  for (Version& allowed : allowed_) allowed.saved = std::min(allowed.saved, when);
}

Windows VolumeTruth::windows_where(const std::function<bool(const Version&)>& matches) const {
  Windows windows;
  Timestamp replaced = Timestamp::max();
  for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
    if (matches(*version)) {
      if (windows.empty() || windows.back().from > replaced) windows.push_back({version->sent, replaced});
      windows.back().from = std::min(windows.back().from, version->sent);
    }
    replaced = std::min(replaced, version->saved);
  }
  return windows;
}

Windows VolumeTruth::windows_but_for_meddling(const Image& image) const {
  return windows_where([&](const Version& version) {
    if (!version.meddled || version.meddled->image.size() != image.size()) return false;
    for (size_t i = 0; i < image.size(); ++i) {
      if (image[i] == version.meddled->image[i]) continue;
      if (!version.meddled->is_foreign[i] || !is_either_writers(i, image[i])) return false;
    }
    return true;
  });
}

Windows VolumeTruth::windows_of(uint64_t digest, bool with_allowed) const {
  Windows windows = windows_where([&](const Version& version) { return version.digest == digest; });
  for (const Version& allowed : allowed_) {
    if (with_allowed && allowed.digest == digest) windows.push_back({allowed.sent, allowed.saved});
  }
  return windows;
}

std::vector<Image> VolumeTruth::images_since_saved() const {
  std::vector<Image> images{at_save_};
  for (const Change& change : since_save_) change.apply_to(images.emplace_back(Image(images.back())));
  return images;
}

bool VolumeTruth::has_bytes_since_saved(const Image& image) const {
  bool has_size = false;
  std::vector<bool> explained(image.size());
  const auto explain = [&](uint64_t offset, ByteView content, uint64_t size) {
    has_size = has_size || size == image.size();
    for (size_t i = 0; i < content.size() && offset + i < image.size(); ++i) {
      if (image[offset + i] == content[i]) explained[offset + i] = true;
    }
  };
  explain(0, at_save_, at_save_.size());
  for (const Change& change : since_save_) explain(change.offset, change.content, change.size);
  return has_size && std::ranges::find(explained, false) == explained.end();
}

}  // namespace varve::sim
