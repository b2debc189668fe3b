// bench.floor starts it. See floor.h.
#include <cstdio>

#include "bench/floor/floor.h"

int main(int count, char** arguments) {
  using namespace write_floor;
  const std::vector<std::string> words(arguments + 1, arguments + count);
  if (words.size() < 3 || words.size() % 3 != 0) {
    std::fputs(
        "usage: write-floor node POLL_US JOURNAL\n"
        "       write-floor splitter POLL_US SOCKET [PRIMARY LEADERS_PORT FOLLOWERS_PORT]...\n",
        stderr);
    return 2;
  }
  Loop loop{std::chrono::microseconds(std::stoi(words[1]))};
  if (words[0] == "node") run_node(loop, words[2]);
  const auto port = [&](size_t at) { return static_cast<uint16_t>(std::stoi(words[at])); };
  std::vector<FloorVolume> volumes;
  for (size_t at = 3; at < words.size(); at += 3) volumes.push_back({words[at], port(at + 1), port(at + 2)});
  run_splitter(loop, words[2], volumes);
}
