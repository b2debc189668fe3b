#include "cli/help.h"

#include <fmt/format.h>

#include <regex>

namespace varve::cli {
namespace {

// Shows `--keep-all DURATION  Keep every write for this long [3d]`, without CLI11's own annotations.
class PlainHelp : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    if (option->get_positional() || option->get_type_size() == 0 || option->get_expected_max() == 0)
      return "";
    const std::string kind = option->get_type_name();
    if (const size_t choices = kind.find('{'); choices != std::string::npos)
      return " " + kind.substr(choices);
    static const std::regex kValidator(R"(:(FILE|DIR|PATH|POSITIVE|NONNEGATIVE|\w+ in ).*)");
    return " " + std::regex_replace(kind, kValidator, "");
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    const std::string& preset = option->get_default_str();
    return option->get_description() +
           (option->get_required() && !option->get_positional() ? " (required)" : "") +
           (preset.empty() || option->get_expected_max() == 0 ? "" : " [" + preset + "]");
  }

  std::string make_description(const CLI::App* command) const override {
    is_inner_ = command->get_parent() != nullptr;
    return Formatter::make_description(command);
  }

  std::string make_group(std::string group, bool is_positional,
                         std::vector<const CLI::Option*> options) const override {
    std::string text = Formatter::make_group(std::move(group), is_positional, std::move(options));
    if (is_positional || !is_inner_) return text;
    return text +
           fmt::format("  {:<28}As for every command: see `varve --help`\n", "--config, --set, --json");
  }

  std::string make_subcommands(const CLI::App* command, CLI::AppFormatMode /*mode*/) const override {
    std::map<std::string, std::string> sections;
    for (const CLI::App* inner : command->get_subcommands({}))
      sections[inner->get_group()] += make_subcommand(inner);
    std::string text;
    for (const auto& [title, lines] : sections) text += fmt::format("\n{}:\n{}", title, lines);
    return text;
  }

 private:
  mutable bool is_inner_ = false;
};

}  // namespace

void use_plain_help(CLI::App& varve) {
  varve.group("Commands");
  varve.formatter(std::make_shared<PlainHelp>());
  varve.get_formatter()->column_width(30);
  varve.get_formatter()->label("SUBCOMMAND", "COMMAND");
}

void sort_into_sections(CLI::App& varve) {
  const std::map<std::string, std::set<std::string>> sections = {
      {"Commands to protect data", {"attach", "bookmark", "bypass", "group", "protect", "volume", "wait"}},
      {"Commands to recover data",
       {"adopt", "bisect", "diff", "give-up", "history", "job", "mount", "rescue", "restore", "rollback",
        "serve"}},
      {"Commands to watch and check",
       {"audit", "check", "doctor", "drill", "host", "report", "status", "verify"}}};
  for (CLI::App* command : varve.get_subcommands({})) {
    const auto section = std::ranges::find_if(
        sections, [&](const auto& each) { return each.second.contains(command->get_name()); });
    command->group(section == sections.end() ? "Commands to run a cluster" : section->first);
  }
}

}  // namespace varve::cli
