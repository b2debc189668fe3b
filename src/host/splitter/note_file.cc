#include "host/splitter/note_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/io/descriptor.h"

namespace varve::splitter {
namespace {

std::optional<Note> open_if_whole(const std::optional<Bytes>& sealed) {
  try {
    if (sealed) return open_note(*sealed);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  return std::nullopt;
}

}  // namespace

Task<Note> peek_at_note(Disk& disk, VolumeName name) {
  for (const char* copy : {"", ".spare", ""}) {
    const std::optional<Bytes> sealed = co_await disk.load(note_name(name) + copy);
    if (!sealed) break;
    if (std::optional<Note> note = open_if_whole(sealed)) co_return std::move(*note);
  }
  co_return Note{};
}

Note read_note(const std::filesystem::path& state, const VolumeName& name) {
  for (const char* copy : {"", ".spare"}) {
    try {
      const Descriptor file(state / (note_name(name) + copy), O_RDONLY);
      return open_note(file.read(0, file.size()));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) break;
    }
  }
  return {};
}

Task<Note> NoteFile::load() {
  const std::optional<Bytes> main = co_await disk_.load(name_);
  if (!main) co_return Note{};
  if (std::optional<Note> note = open_if_whole(main)) {
    // A splitter that was killed may have written it, and not synced that.
    const std::unique_ptr<File> file = co_await disk_.open(name_);
    co_await file->sync();
    co_return std::move(*note);
  }
  needs_spare_ = true;
  std::optional<Note> note = open_if_whole(co_await disk_.load(spare()));
  if (note) {
    co_await save(*note);
  } else {
    spdlog::warn("ignoring the damaged state file {}", name_);
  }
  co_return std::move(note).value_or(Note{});
}

// The spare is never older than the last save that ended, so damage to the main file brings no old note back.
Task<> NoteFile::write(Bytes sealed) {
  const bool spare_goes_first = !needs_spare_;
  if (spare_goes_first) co_await disk_.overwrite(spare(), sealed);
  needs_spare_ = true;
  co_await disk_.overwrite(name_, sealed);
  needs_spare_ = false;
  if (!spare_goes_first) co_await disk_.overwrite(spare(), sealed);
}

}  // namespace varve::splitter
