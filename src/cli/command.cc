#include "cli/command.h"

#include <spdlog/spdlog.h>

#include <iostream>

#include "base/runtime/no_memory.h"
#include "base/util/defer.h"
#include "base/util/units.h"
#include "cli/help.h"
#include "cli/log_sink.h"
#include "cli/verbatim.h"
#include "config/settings.h"
#include "config/suggestion.h"

namespace varve::cli {
namespace {

constexpr Duration kPatienceAtExit = 2s;

struct Program {
  std::vector<void (*)(CLI::App&)> registrations;
  std::map<const CLI::App*, std::function<Task<>(Invocation&)>> runners;
  GlobalOptions options;
  std::vector<std::string> assignments;
  bool verbose = false;
};

Program& program() {
  static Program the_program;
  return the_program;
}

template <class Value>
CLI::Option* add_quantity(CLI::App& command, const std::string& name, Value& value, const std::string& help,
                          Value (*parse)(std::string_view), const std::string& shown) {
  const auto store = [&value, parse, name](const std::string& text) {
    try {
      value = parse(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, store, help)
      ->default_str(value == Value{} ? "" : shown);
}

void add_global_options(CLI::App& varve) {
  GlobalOptions& options = program().options;
  varve.set_version_flag("--version", "varve " VARVE_VERSION);
  varve
      .add_option("--config", options.config_file,
                  "The TOML file with addresses and credentials [$VARVE_CONFIG]")
      ->type_name("FILE")
      ->envname("VARVE_CONFIG");
  varve.add_option("--set", program().assignments, "Override one setting of the config")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  varve.add_flag("--json", options.json, "Print the result as JSON");
  varve.add_flag("-v,--verbose", program().verbose, "Log in detail");
  // Each command inherits these, so the options above may also come after its name.
  varve.fallthrough();
  varve.require_subcommand(0, 1);
  use_plain_help(varve);
}

const CLI::App& innermost(const CLI::App& command) {
  return command.get_subcommands().empty() ? command : innermost(*command.get_subcommands().front());
}

std::string full_name(const CLI::App& command) {
  return (command.get_parent() == nullptr ? "" : full_name(*command.get_parent()) + " ") + command.get_name();
}

std::string summarise(const CLI::App& command) {
  const auto given = command.get_options([](const CLI::Option* option) {
    if (option->get_name() == "COMMAND") return false;  // The user's own, which may have a password in it.
    return (option->get_positional() || option->get_name() == "--all" ||
            option->get_name() == "--unproven") &&
           option->count() > 0;
  });
  std::string summary = command.get_name();
  for (const CLI::Option* option : given) {
    if (!option->get_positional()) summary += " " + option->get_name();
    if (option->get_positional()) summary += fmt::format(" {}", fmt::join(option->results(), " "));
  }
  return summary;
}

std::string describe_stray(const CLI::App& varve) {
  const CLI::App& command = innermost(varve);
  const std::string word = as_typed(varve.remaining(true).front());
  std::vector<std::string> known;
  for (const CLI::App* inner : command.get_subcommands({})) known.push_back(inner->get_name());
  for (const CLI::App* owner : {&command, &varve}) {
    for (const CLI::Option* option : owner->get_options()) known.push_back(option->get_name());
  }
  return fmt::format("{:?} is not expected here{}", word, suggestion(word.substr(0, word.find('=')), known));
}

// Returns false if it has printed the help or the version, and nothing is to run.
bool parse(CLI::App& varve, int argc, char** argv) {
  std::vector<std::string> words(argv + 1, argv + argc);
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  try {
    parse_verbatim(varve, std::move(words));
    return true;
  } catch (const CLI::Success& done) {
    varve.exit(done);
    return false;
  } catch (const CLI::ParseError& error) {
    throw Error(ErrorCode::kUsage, "{}\nSee `{} --help`.",
                varve.remaining(true).empty() ? error.what() : describe_stray(varve),
                full_name(innermost(varve)));
  }
}

void run_command(const CLI::App& command, Invocation& invocation) {
  const auto runner = program().runners.find(&command);
  if (runner == program().runners.end()) {
    std::cerr << command.help(command.get_parent() == nullptr ? "" : full_name(*command.get_parent()));
    throw Error(ErrorCode::kUsage, "name one of these commands");
  }
  invocation.loop().run([&] { return runner->second(invocation); });
  if (!invocation.has_printed()) invocation.print(Json::object(), "");
}

int report(std::string_view why, int exit_code, bool as_json) {
  finish_logging();
  std::cerr << "varve: " << why << '\n';
  if (as_json) {
    std::cout << Json{{"error", why}, {"exit_code", exit_code}}.dump(2, ' ', false,
                                                                     Json::error_handler_t::replace)
              << '\n';
  }
  return exit_code;
}

}  // namespace

Registration::Registration(void (*add)(CLI::App&)) { program().registrations.push_back(add); }

CLI::App& add_family(CLI::App& parent, const std::string& name, const std::string& summary) {
  const auto same = parent.get_subcommands([&](CLI::App* command) { return command->get_name() == name; });
  return same.empty() ? *parent.add_subcommand(name, summary) : *same.front();
}

CLI::App& add_runner(CLI::App& parent, const std::string& name, const std::string& summary,
                     std::function<Task<>(Invocation&)> run) {
  CLI::App& command = add_family(parent, name, summary);
  command.description(summary);
  program().runners[&command] = std::move(run);
  return command;
}

CLI::Option* add_duration(CLI::App& command, const std::string& name, Duration& value,
                          const std::string& help) {
  return add_quantity(command, name, value, help, parse_duration, format_duration(value))
      ->type_name("DURATION");
}

CLI::Option* add_size(CLI::App& command, const std::string& name, uint64_t& value, const std::string& help) {
  return add_quantity(command, name, value, help, parse_size, format_size(value))->type_name("SIZE");
}

CLI::Option* add_rate(CLI::App& command, const std::string& name, uint64_t& value, const std::string& help) {
  return add_quantity(command, name, value, help, parse_rate, format_rate(value))->type_name("RATE");
}

CLI::Option* add_setting(CLI::App& command, const std::string& name, const std::string& setting) {
  return command.add_option_function<std::string>(
      name, [setting](const std::string& text) { program().options.settings[setting] = text; },
      fmt::format("{} ({})", find_setting(setting).help, setting));
}

CLI::Option* add_as_of(CLI::App& command, const std::string& help) {
  const auto parse = [](std::string_view text) { return std::optional<Timestamp>(parse_time(text)); };
  return add_quantity(command, "--as-of", program().options.as_of, help, +parse, "")->type_name("TIME");
}

void accept_yes(CLI::App& command) {
  command.add_flag("-y,--yes")->description("Has no effect: this command does not ask");
}

void add_examples(CLI::App& command, const std::vector<std::string>& examples) {
  command.footer(fmt::format("Examples:\n  {}", fmt::join(examples, "\n  ")));
}

int run_program(int argc, char** argv) {
  exit_on_uncaught_want_of_memory();
  start_logging();
  const Defer finish(finish_logging);
  GlobalOptions& options = program().options;
  CLI::App varve("Continuous data protection: restore any group of volumes to any moment.", "varve");
  std::optional<EventLoop> loop;
  std::optional<Invocation> invocation;
  const auto owes_json = [&] { return options.json && !(invocation && invocation->has_printed()); };
  int exit_code = 0;
  try {
    add_global_options(varve);
    for (const auto add : program().registrations) add(varve);
    sort_into_sections(varve);
    if (!parse(varve, argc, argv)) return 0;
    if (program().verbose) spdlog::set_level(spdlog::level::debug);
    options.summary = summarise(innermost(varve));
    options.settings.merge(parse_overrides(program().assignments));
    run_command(innermost(varve), invocation.emplace(loop.emplace(), options));
  } catch (const Error& error) {
    exit_code = report(error.what(), exit_code_of(error.code()), owes_json());
  } catch (const std::exception& error) {
    exit_code = report(error.what(), 1, owes_json());
  }
  if (invocation && invocation->may_exit_past_hung_calls() && !loop->finish_blocking_jobs(kPatienceAtExit)) {
    finish_logging();
    std::cout.flush();
    std::_Exit(exit_code);
  }
  return exit_code;
}

}  // namespace varve::cli
