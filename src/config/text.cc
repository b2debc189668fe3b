#include "config/text.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <numeric>

#include "base/bytes.h"
#include "base/defer.h"
#include "base/error.h"

namespace varve {
namespace {

size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (std::tolower(letter) == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, replaced}));
    }
  }
  return row.back();
}

}  // namespace

std::string read_text_file(const std::filesystem::path& file) {
  std::ifstream stream(file);
  std::string text(kMiB + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (stream) throw Error(ErrorCode::kUsage, "{} is over 1 MiB, so it is not the right file", file.string());
  if (!stream.eof())
    throw Error(ErrorCode::kUsage, "cannot read {}: {}", file.string(), std::strerror(errno));
  return text.substr(0, stream.gcount());
}

void write_private_file(const std::filesystem::path& file, std::string_view content) {
  const std::string what = "cannot write " + file.string();
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkostemp(draft.data(), O_CLOEXEC);
  if (descriptor < 0) throw_errno(what);
  const int folder = open(std::filesystem::absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const Defer tidy([&] {
    close(descriptor);
    close(folder);
    unlink(draft.c_str());
  });
  errno = ENOSPC;  // A short write sets none.
  if (write(descriptor, content.data(), content.size()) != std::ssize(content) || fsync(descriptor) != 0 ||
      rename(draft.c_str(), file.c_str()) != 0 || fsync(folder) != 0) {
    throw_errno(what);
  }
}

void require_absent(const std::filesystem::path& file) {
  if (exists(file)) throw Error(ErrorCode::kExists, "{} exists already, and is left as it is", file.string());
}

std::string suggestion(std::string_view typed, const std::vector<std::string>& candidates) {
  const auto last_part = [](std::string_view name) { return name.substr(name.rfind('.') + 1); };
  std::string best;
  size_t least = std::min<size_t>(4, (typed.size() / 2) + 1);
  for (const std::string& candidate : candidates) {
    // The right word under the wrong heading counts as two slips.
    const size_t distance =
        std::min(edit_distance(typed, candidate), 2 + edit_distance(last_part(typed), last_part(candidate)));
    if (distance < least) {
      least = distance;
      best = candidate;
    }
  }
  return best.empty() ? "" : fmt::format("; did you mean {}?", best);
}

}  // namespace varve
