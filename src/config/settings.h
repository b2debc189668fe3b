// Every setting by name: the one list that loading, saving and help share.
#pragma once

#include <functional>
#include <string_view>

#include "config/config.h"

namespace varve {

struct Setting {
  std::string_view name;
  std::string_view help;
  // A list's items are separated by commas. Paths are relative to `base`. Throws kUsage.
  std::function<void(Config&, const std::string& text, const std::filesystem::path& base)> parse;
  std::function<std::string(const Config&)> format;
  bool is_list = false;
  // For a setting that may name a file or a folder: stores the text as it is.
  std::function<void(Config&, const std::string& text)> keep;
};

const std::vector<Setting>& all_settings();

// Throws kUsage, and suggests the nearest name.
const Setting& find_setting(std::string_view name);

std::string variable_of(std::string_view setting);

}  // namespace varve
