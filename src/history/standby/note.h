// What a standby knows of a group's disks, and all that it can do with them without the store.
// These structs are stored: fields may only be appended. See docs/format/standby.md.
#pragma once

#include "history/standby/redo.h"

namespace varve::standby {

constexpr const char* kNoteFile = "note";

struct Held {
  GroupId group;
  Timestamp time;
  Position position;
  Shapes volumes;
  uint64_t sequence = 0;  // Of the catalogue that it came from.
  bool is_unproven = false;
  std::vector<std::string> warnings;
  // Since then, by this machine's clock, each byte of the disks has been written, or read and found right.
  std::optional<Timestamp> verified;
  bool operator==(const Held&) const = default;

  bool has_volume(std::string_view name) const {
    return std::ranges::any_of(volumes, [&](const auto& entry) { return entry.second.name == name; });
  }
};

// What is left to do until the disks hold the moment. Any of it may have been done already.
struct PendingStep {
  uint64_t redo_length = 0;
  std::map<std::string, std::string> renames;
};

// A reading of all the disks that has not ended.
struct Pass {
  Timestamp began;
  Spot next;
};

// What tells a first copy that has not ended from a disk that was put to another use meanwhile.
struct UnfinishedCopy {
  std::vector<Timestamp>
      moments;          // The disk was all zeros, and was given only bytes of these. Empty if unknown.
  std::string changes;  // As in its stamp when the copy stopped. Empty if that was a kill.
};

struct StandbyNote {
  std::optional<Held> held;
  std::optional<PendingStep> pending;
  std::map<std::string, DiskStamp> disks;      // By volume: those that hold the moment, as they were left.
  std::map<std::string, std::string> filling;  // By volume: the identity of each that is written in place.
  std::string changed;                         // A volume whose disk was found to be another's.
  std::optional<Pass> pass;
  std::map<std::string, UnfinishedCopy> copies;  // By volume, for those in `filling`.

  // The moment, unless some disk is known not to hold it even after the pending step.
  std::optional<Held> whole_moment() const {
    return held && !held->has_volume(changed) && disks.size() == held->volumes.size() ? held : std::nullopt;
  }
};

StandbyNote decode_note(const Bytes& stored);

bool has_images(const Folder& folder, const Held& held);

// The refusal for a note's `changed`.
Error written_by_another(const Folder& folder, const std::string& volume);

// These need the folder's lock.
Task<StandbyNote> load_note(Folder& folder);
Task<> save_note(Folder& folder, const StandbyNote& note);

// From now on the note of so many volumes can be saved, also if other groups have filled the file system.
Task<> keep_room_for_note(Folder& folder, size_t volumes);

// Does the note's pending step, if it has one. It opens those of the disks that it is not given.
Task<> finish_step(Folder& folder, StandbyNote& note, OpenDisks disks = {});

// Lets other machines write the devices that a killed standby was writing, as far as they can be opened.
Task<> end_reservations(Folder& folder, const StandbyNote& note);

// The end of a refusal.
constexpr std::string_view kHowToTakeBack =
    "To overwrite the group's disks, after saving what differs, run the standby with --take-back --once";

}  // namespace varve::standby
