// Reads a TOML file that a person has written, so that each complaint names its line.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace varve {

class TomlReader {
 public:
  // Any Error of `visit` becomes kUsage, and begins with `name` and the line of what was looked at last.
  void read(std::string_view text, const std::string& name,
            const std::function<void(const toml::table&)>& visit);

  void look_at(const toml::node& node) { line_ = node.source().begin.line; }

  void allow_only(const toml::table& table, const std::vector<std::string>& keys);

  // Throws if the key is there, but has no text.
  std::optional<std::string> text(const toml::table& table, std::string_view key);

 private:
  size_t line_ = 1;
};

}  // namespace varve
