#include "cli/verbatim.h"

#include <algorithm>

namespace varve::cli {
namespace {

// Follows a closing bracket while CLI11 has the word. No argument can hold it.
constexpr char kShield = '\0';

void unshield_every_option(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const bool may_be_empty = option->get_positional() && option->get_required();
    const auto restore = [may_be_empty](std::string& word) {
      word = as_typed(std::move(word));
      return std::string(word.empty() && !may_be_empty ? "the value is empty" : "");
    };
    option->transform(CLI::Validator(restore, ""));
  }
  for (CLI::App* inner : command.get_subcommands({})) unshield_every_option(*inner);
}

}  // namespace

void parse_verbatim(CLI::App& program, std::vector<std::string> words) {
  // CLI11 would take the next word for its value.
  const auto lacks_value = [](const std::string& word) {
    return word.starts_with("--") && word.find('=') == word.size() - 1;
  };
  const auto options_end = std::ranges::find(words, "--");
  if (const auto bare = std::find_if(words.begin(), options_end, lacks_value); bare != options_end)
    throw CLI::ValidationError(bare->substr(0, bare->size() - 1), "the value is empty");

  for (std::string& word : words) {
    if (word.ends_with(']')) word += kShield;
  }
  unshield_every_option(program);
  std::ranges::reverse(words);  // As CLI11 takes them.
  program.parse(words);
}

std::string as_typed(std::string word) {
  if (word.ends_with(kShield)) word.pop_back();
  return word;
}

}  // namespace varve::cli
