#include "history/standby/note.h"

#include <spdlog/spdlog.h>

#include "base/util/codec.h"
#include "base/util/sealed.h"
#include "history/standby/replay.h"

namespace varve::standby {
namespace {

constexpr SealedKind kNoteKind{"varve standby", 1};

constexpr const char* kSpareFile = "spare";
constexpr uint64_t kLeastSpare = 32 * kKiB;
constexpr uint64_t kSparePerVolume = kKiB;

std::set<std::string> volumes_in_hand(const StandbyNote& note) {
  std::set<std::string> volumes;
  for (const auto& [volume, identity] : note.filling) volumes.insert(volume);
  for (const auto& [volume, left] : note.disks) {
    if (left.changes.empty()) volumes.insert(volume);
  }
  return volumes;
}

}  // namespace

StandbyNote decode_note(const Bytes& stored) { return decode<StandbyNote>(kNoteKind.open(stored)); }

bool has_images(const Folder& folder, const Held& held) {
  return std::ranges::all_of(held.volumes,
                             [&](const auto& entry) { return folder.has(image_name(entry.second.name)); });
}

Error written_by_another(const Folder& folder, const std::string& volume) {
  return Error(ErrorCode::kFailed,
               "another program has written {}, or had it in use, or the disk is failing. {}",
               folder.path_of(image_name(volume)), kHowToTakeBack);
}

Task<StandbyNote> load_note(Folder& folder) {
  const std::optional<Bytes> stored = co_await folder.state().load(kNoteFile);
  try {
    co_return stored ? decode_note(*stored) : StandbyNote();
  } catch (const Error& error) {
    throw Error(ErrorCode::kFailed, "the note in {} cannot be used: {}. {}",
                folder.path_of(std::string(kStateFolder)), error.what(), kHowToTakeBack);
  }
}

Task<> save_note(Folder& folder, const StandbyNote& note) {
  const Bytes sealed = kNoteKind.seal(encode(note));
  try {
    co_return co_await folder.state().save(kNoteFile, sealed);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNoSpace) throw;
  }
  co_await folder.state().remove(kSpareFile);
  co_await folder.state().save(kNoteFile, sealed);
}

Task<> keep_room_for_note(Folder& folder, size_t volumes) {
  const uint64_t room = kLeastSpare + (volumes * kSparePerVolume);
  const auto spare = co_await folder.state().open(kSpareFile);
  if (spare->size() < room) co_await spare->resize(room);
}

Task<> end_reservations(Folder& folder, const StandbyNote& note) {
  for (const std::string& volume : volumes_in_hand(note)) {
    try {
      const auto disk = co_await folder.open(image_name(volume));
      co_await disk->keep_others_out();
    } catch (const Error& error) {
      spdlog::debug("{} may stay reserved: {}", folder.path_of(image_name(volume)), error.what());
    }
  }
}

Task<> finish_step(Folder& folder, StandbyNote& note, OpenDisks disks) {
  if (!note.pending || !note.held) co_return;
  if (!note.changed.empty()) throw written_by_another(folder, note.changed);
  const bool was_cut_short = disks.empty();
  const PendingStep step = *note.pending;
  const Shapes volumes = note.held->volumes;
  // A retired volume's image goes first and only once, since a new volume may take its name.
  for (const auto& [from, to] : step.renames) {
    if (to.ends_with(kRetiredEnding) && !folder.has(to)) co_await folder.rename(from, to);
  }
  for (const auto& [from, to] : step.renames) {
    if (!to.ends_with(kRetiredEnding)) co_await folder.rename(from, to);
  }
  for (const auto& [id, volume] : volumes) {
    if (disks.contains(id)) continue;
    disks[id] = co_await folder.open(image_name(volume.name));
    if ((co_await disks[id]->stamp()).identity != note.disks[volume.name].identity) {
      throw Error(ErrorCode::kFailed,
                  "{} is not the disk that the standby was writing. Put that one back. {}",
                  folder.path_of(image_name(volume.name)), kHowToTakeBack);
    }
  }
  for (const auto& [id, volume] : volumes) {
    co_await disks[id]->keep_others_out();
    co_await disks[id]->resize(volume.size);
  }
  const auto file = co_await folder.state().open(kRedoFile);
  std::optional<VolumeId> changed;
  try {
    const Redo redo(*file, step.redo_length);
    changed = co_await replay(folder, redo, volumes, disks, was_cut_short);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    throw Error(ErrorCode::kFailed, "the disks are between two moments, and {} is damaged: {}. {}",
                folder.path_of(fmt::format("{}/{}", kStateFolder, kRedoFile)), error.what(), kHowToTakeBack);
  }
  if (changed) {
    note.changed = volumes.at(*changed).name;
    co_await save_note(folder, note);
    throw written_by_another(folder, note.changed);
  }
  auto next = volumes.begin();
  co_await parallel_for(volumes.size(), volumes.size(), [&](size_t) -> Task<> {
    const auto& [id, volume] = *next++;
    co_await disks[id]->sync();
    note.disks[volume.name] = co_await disks[id]->stamp();
  });
  note.pending.reset();
  co_await save_note(folder, note);
  co_await file->resize(0);
}

}  // namespace varve::standby
