// A note on the disk. Replacing a file takes a turn at its directory, which a thousand volumes cannot share
// in time. So a note has two files, which are overwritten one after the other: a crash leaves one of them
// whole.
#pragma once

#include <filesystem>

#include "base/io/disk.h"
#include "host/splitter/claim.h"
#include "host/splitter/note.h"

namespace varve::splitter {

inline std::string note_name(const VolumeName& name) { return name.group + "@" + name.volume + ".note"; }

// For a note that may be being saved. An empty one if there is none.
Task<Note> peek_at_note(Disk& disk, VolumeName name);

// The same for another process's state directory. It blocks. A note that cannot be read counts as none.
Note read_note(const std::filesystem::path& state, const VolumeName& name);

class NoteFile {
 public:
  NoteFile(Disk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

  // An empty note if there is none, or both copies are damaged.
  Task<Note> load();

  // After load(), and one at a time. If it fails or is cut short, the next load gives this note or the last.
  Task<> save(const Note& note) { return write(seal_note(note)); }

 private:
  Task<> write(Bytes sealed);
  std::string spare() const { return name_ + ".spare"; }

  Disk& disk_;
  std::string name_;
  bool needs_spare_ = false;  // The main file may not be whole.
};

}  // namespace varve::splitter
