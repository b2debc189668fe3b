// Whether anything else is using a file or a block device, under any name.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/util/range.h"
#include "base/util/time.h"

namespace varve {

enum class Others : uint8_t { kMayRead, kKeepOut };

// The process that ends a killed splitter's last writes. It leaves by itself, so it is waited for.
constexpr const char* kFinisherName = "varve-finisher";

// What this machine's programs have open, and its loop devices. It looks when it first has to, and again
// before it refuses, so one of these checks many paths at the price of one.
class UseCheck {
 public:
  // Call it before opening `path`. Throws kExists, naming the user if it can be seen, if any of its bytes are
  // mounted, lie under a loop device, or are open in a program. Users get a second in all to leave, as udev
  // opens each device that has changed. A path that cannot be opened passes: the caller's open says why.
  void require_unused(const std::filesystem::path& path, Others others);

 private:
  // A file, by its file system and inode, or a block device, whose inode is 0 here.
  struct Object {
    uint64_t device = 0;
    uint64_t inode = 0;
    bool operator==(const Object&) const = default;
  };

  // Where an object's bytes really are, below all partitions and loop devices.
  struct Place {
    std::vector<Object> layers;  // From the object itself down.
    Range range;                 // In the last of them.
    std::string file;  // The path of that, if it is a file. One on a server may be known only by this.
  };

  struct User {
    std::string name;
    Place place;
    bool is_loop = false;
    bool writes = false;
  };

  static std::optional<Object> object_at(const std::filesystem::path& path);
  static Place place_of(Object object);
  static std::vector<User> find_users();
  std::optional<std::string> objection(const std::filesystem::path& path, Others others);

  std::optional<std::vector<User>> users_;
  std::optional<Instant> deadline_;
};

}  // namespace varve
