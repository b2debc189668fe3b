#include "base/util/base64.h"
#include "base/util/units.h"
#include "cli/command.h"
#include "config/text.h"
#include "node/admin/report_json.h"
#include "node/control/webhook_messages.h"

namespace varve::cli::webhook_cc {
namespace {

struct Options {
  std::string url;
  std::string authority;
};

Task<> replace(Invocation& invocation, std::optional<control::Webhook> webhook) {
  ClusterClient& cluster = invocation.cluster();
  co_await with_warrant(cluster, std::string(control::kWebhookSubject), kPatience,
                        [&](Warrant warrant) -> Task<> {
                          co_await cluster.call_any(control::SetWebhookRequest{webhook, warrant}, kPatience);
                        });
}

Task<> set(Invocation& invocation, const Options& options) {
  control::Webhook webhook{options.url, random_key()};
  if (!options.authority.empty()) {
    webhook.authority = read_text_file(options.authority);
    if (webhook.authority.find("-----BEGIN CERTIFICATE-----") == std::string::npos)
      throw Error(ErrorCode::kUsage, "{} has no certificate in PEM", options.authority);
  }
  co_await replace(invocation, webhook);
  const std::string secret = "whsec_" + to_base64(std::string(webhook.secret.begin(), webhook.secret.end()));
  invocation.print(
      {{"url", webhook.url}, {"secret", secret}},
      fmt::format("The webhook is set. Its events are signed with this secret, which is shown only "
                  "now:\n{}",
                  secret));
}

Task<> remove(Invocation& invocation) {
  co_await replace(invocation, std::nullopt);
  invocation.print({{"removed", true}}, "There is no webhook now.");
}

Task<> show(Invocation& invocation) {
  const control::WebhookNews news =
      co_await invocation.cluster().call_any(control::ShowWebhookRequest{}, kPatience);
  Table rows = {{"Address", news.url},
                {"Last accepted", news.delivered ? format_time(*news.delivered) : "never"},
                {"Waiting", format_count(news.waiting, "event")},
                {"Given up", format_count(news.dropped, "event")}};
  if (!news.trouble.empty()) rows.push_back({"Trouble", news.trouble});
  invocation.print({{"url", news.url.empty() ? Json() : Json(news.url)},
                    {"last_accepted", time_or_null(news.delivered)},
                    {"waiting", news.waiting},
                    {"given_up", news.dropped},
                    {"trouble", news.trouble}},
                   news.url.empty() ? "There is no webhook." : format_table(rows));
}

Task<> test(Invocation& invocation) {
  co_await invocation.cluster().call_any(control::TestWebhookRequest{}, kPatience);
  invocation.print({{"accepted", true}}, "The webhook has accepted a test.");
}

const Registration kWebhook([](CLI::App& varve) {
  CLI::App& family = add_family(varve, "webhook", "Send each change of what needs attention to an address");
  auto [command, options] = add_command(family, "set", "Set the address, and print a new secret", set);
  command.add_option("URL", options.url, "It gets a POST for each change")->required();
  command
      .add_option("--ca", options.authority, "The authority of its certificate, if not one of the system's")
      ->type_name("FILE");
  add_examples(command, {"varve webhook set https://alerts.example.com/varve"});
  add_runner(family, "show", "Show the address, and whether events reach it", show);
  add_runner(family, "test", "Send one test event", test);
  add_runner(family, "remove", "Send nothing more", remove);
});

}  // namespace
}  // namespace varve::cli::webhook_cc
