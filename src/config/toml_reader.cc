#include "config/toml_reader.h"

#include <algorithm>

#include "base/util/error.h"
#include "config/suggestion.h"

namespace varve {

void TomlReader::read(std::string_view text, const std::string& name,
                      const std::function<void(const toml::table&)>& visit) {
  constexpr size_t kMostDots = 1000;  // The parser takes a frame of the stack for each part of a dotted key.
  try {
    size_t dots = 0;
    for (const char letter : text) {
      if (letter == '\n') {
        ++line_;
        dots = 0;
      } else if (letter == '.' && ++dots > kMostDots) {
        throw Error(ErrorCode::kUsage, "a line may have at most {} dots", kMostDots);
      }
    }
    line_ = 1;
    visit(toml::parse(text));
  } catch (const toml::parse_error& error) {
    throw Error(ErrorCode::kUsage, "{}:{}: this is not valid TOML: {}", name, error.source().begin.line,
                error.description());
  } catch (const Error& error) {
    throw Error(ErrorCode::kUsage, "{}:{}: {}", name, line_, error.what());
  }
}

void TomlReader::allow_only(const toml::table& table, const std::vector<std::string>& keys) {
  for (const auto& [key, value] : table) {
    line_ = key.source().begin.line;
    if (std::ranges::count(keys, key.str()) == 0)
      throw Error(ErrorCode::kUsage, "{:?} does not belong here{}", key.str(), suggestion(key.str(), keys));
  }
  look_at(table);
}

std::optional<std::string> TomlReader::text(const toml::table& table, std::string_view key) {
  const toml::node* value = table.get(key);
  if (value == nullptr) return std::nullopt;
  look_at(*value);
  std::string found = value->value_or("");
  if (found.empty() || found.find('\0') != std::string::npos)
    throw Error(ErrorCode::kUsage, "{:?} needs some text, in quotes", key);
  return found;
}

}  // namespace varve
