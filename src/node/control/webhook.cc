#include "node/control/webhook.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "base/util/base64.h"
#include "base/util/units.h"
#include "clients/net/http.h"
#include "node/control/attention_changes.h"

namespace varve::control {
namespace {

using nlohmann::json;

constexpr Duration kLookEvery = 10s;
constexpr Duration kPeerPatience = 2s;
constexpr Duration kPostPatience = 10s;
constexpr Duration kFirstBackOff = 1s;
constexpr Duration kLongestBackOff = 2min;

// Each event has the whole list, so a receiver that misses some is right again with the next.
constexpr Duration kTriedFor = 24h;
constexpr size_t kMostWaitingBytes = 512 * kKiB;

// Its scheme and host. The rest of such an address is often a secret.
std::string origin_of(const std::string& url) {
  constexpr size_t kLongest = 2048;
  static const std::regex kUrl(R"((https?://)(?:[^/?#@\s]*@)?([^/?#@\s]+)(?:[/?][!-~]*)?)");
  std::smatch parts;
  if (url.size() > kLongest || !std::regex_match(url, parts, kUrl))
    throw Error(ErrorCode::kUsage, "the webhook's address must be like https://HOST/PATH");
  return parts.str(1) + parts.str(2);
}

void drop_excess(WebhookProgress& progress) {
  std::vector<WebhookEvent>& waiting = progress.waiting;
  size_t bytes = 0;
  for (const WebhookEvent& event : waiting) bytes += event.body.size();
  while (waiting.size() > 1 &&
         (bytes > kMostWaitingBytes || runtime().wall_time() > waiting[0].time + kTriedFor)) {
    bytes -= waiting[0].body.size();
    waiting.erase(waiting.begin());
    ++progress.dropped;
    ++progress.saves;
  }
}

// Signed as the Standard Webhooks specification has it. Returns why it was not accepted, or nothing.
Task<std::string> post_event(Webhook webhook, WebhookEvent event) {
  const auto seconds =
      std::chrono::floor<std::chrono::seconds>(runtime().wall_time()).time_since_epoch().count();
  const Key signature = derive_key(webhook.secret, fmt::format("{}.{}.{}", event.id, seconds, event.body));
  HttpRequest request{.method = "POST", .url = webhook.url, .body = {Bytes(std::move(event.body))}};
  request.headers = {
      {"content-type", "application/json"},
      {"webhook-id", event.id},
      {"webhook-timestamp", std::to_string(seconds)},
      {"webhook-signature", "v1," + to_base64(std::string(signature.begin(), signature.end()))}};
  try {
    HttpClient client({.ca = webhook.authority});
    const HttpResponse response = co_await with_timeout(kPostPatience, "the request", client.send(request));
    if (response.outcome != HttpOutcome::kAnswered) co_return response.problem;
    co_return response.status / 100 == 2 ? ""
                                         : fmt::format("it answered with the status {}", response.status);
  } catch (const Error& error) {
    co_return error.what();
  }
}

}  // namespace

WebhookService::WebhookService(Parts parts, RpcServer& server)
    : parts_(std::move(parts)), webhook_(parts_.kv, std::string(kWebhookKey)) {
  server.handle<SetWebhookRequest>({Role::kAdmin}, std::bind_front(&WebhookService::set, this));
  server.handle<ShowWebhookRequest>({Role::kAdmin}, [this](auto, auto) { return show(); });
  server.handle<TestWebhookRequest>({Role::kAdmin}, [this](auto, auto) { return test(); });
  tasks_.spawn(repeat("looking for news for the webhook", 100ms, [this] { return watch(); }));
  tasks_.spawn(repeat("calling the webhook", 10ms, [this] { return send_oldest(); }));
}

Task<Done> WebhookService::set(Identity caller, SetWebhookRequest request) {
  KvTransaction transaction;
  transaction.changes.push_back({std::string(kWebhookKey)});
  const std::string origin = request.webhook ? origin_of(request.webhook->url) : "";
  if (request.webhook) transaction.changes[0].value = encode(*request.webhook);
  co_await commit_under(parts_.kv, request.warrant, std::move(transaction));
  co_await parts_.audit.record(caller, request.webhook ? "set-webhook" : "remove-webhook", origin);
  co_return Done{};
}

Task<WebhookNews> WebhookService::show() {
  const Webhook webhook = (co_await load<Webhook>(parts_.kv, std::string(kWebhookKey))).value;
  const WebhookProgress progress = co_await load_progress(parts_.kv, webhook);
  co_return WebhookNews{webhook.url, progress.waiting.size(), progress.dropped, progress.delivered,
                        progress.trouble};
}

Task<Done> WebhookService::test() {
  const auto webhook = co_await load<Webhook>(parts_.kv, std::string(kWebhookKey));
  if (!webhook.exists())
    throw Error(ErrorCode::kNotFound, "there is no webhook: `varve webhook set` adds one");
  const WebhookEvent event = make_event("test", {{"text", "This is a test of Varve's webhook."}});
  const std::string trouble = co_await post_event(webhook.value, event);
  if (!trouble.empty())
    throw Error(ErrorCode::kFailed, "{} could not call the webhook: {}", parts_.self, trouble);
  co_return Done{};
}

WebhookEvent WebhookService::make_event(std::string_view type, json body) const {
  WebhookEvent event{fmt::format("{:016x}", runtime().random()), runtime().wall_time()};
  body.update({{"id", event.id}, {"type", type}, {"time", format_time(event.time)}, {"node", parts_.self}});
  event.body = body.dump(-1, ' ', false, json::error_handler_t::replace);
  return event;
}

Task<bool> WebhookService::is_first_alive() {
  std::vector<Callee> earlier;
  for (const auto& [name, node] : parts_.directory.nodes().all()) {
    if (name < parts_.self) earlier.emplace_back(node.address, name);
  }
  for (const Callee& node : earlier) {
    try {
      co_await parts_.cluster.rpc().call(node, HealthRequest{}, kPeerPatience);
      co_return false;
    } catch (const Error& error) {
      spdlog::debug("{} does not answer, so it cannot call the webhook: {}", node.name, error.what());
    }
  }
  co_return true;
}

// A watch that is renewed also says that the key may have changed.
Task<> WebhookService::watch() {
  while (webhook_.find("") == nullptr) co_await webhook_.changed().wait();
  const uint64_t of = sum_of(*webhook_.find(""));
  const Instant next = now() + kLookEvery;
  co_await deliver(look(), Promise<>());
  while (now() < next && webhook_.find("") != nullptr && sum_of(*webhook_.find("")) == of)
    co_await webhook_.changed().wait_for(next - now());
}

Task<> WebhookService::look() {
  const uint64_t of = sum_of(*webhook_.find(""));
  if (!co_await is_first_alive()) {
    is_sender_ = false;
    co_return;
  }
  co_await catch_up(of);
  is_sender_ = true;
  news_.notify();
  parts_.cluster.learn(parts_.directory.addresses());
  ClusterReport report = co_await survey(parts_.cluster, {});
  // It could hear of its own failure only once that is over.
  std::erase_if(report.symptoms, [](const Symptom& each) { return each.cause == Cause::kWebhookFailing; });
  if (std::optional<json> news = note_changes(progress_.told, report)) {
    progress_.waiting.push_back(make_event("attention.changed", *std::move(news)));
    ++progress_.saves;
  }
  drop_excess(progress_);
  news_.notify();
  co_await save();
}

// Also for a node that has been the sender all along, by its own lights: it may have been paused.
Task<> WebhookService::catch_up(uint64_t of) {
  if (progress_.of != of) {
    progress_ = {.of = of};
    saved_ = 0;
    back_off_ = {};
  }
  try {
    const auto stored = co_await with_timeout(kPeerPatience, "asking etcd",
                                              load<WebhookProgress>(parts_.kv, std::string(kProgressKey)));
    if (stored.value.of != of || stored.value.saves <= progress_.saves) co_return;
    progress_ = stored.value;
    saved_ = progress_.saves;
  } catch (const Error& error) {
    spdlog::debug("the webhook may be told something twice: {}", error.what());
  }
}

Task<> WebhookService::save() {
  const auto turn = co_await saving_.acquire();
  const uint64_t saves = progress_.saves;
  if (saves == saved_) co_return;
  KvTransaction transaction;
  transaction.changes.push_back({std::string(kProgressKey), encode(progress_)});
  try {
    co_await with_timeout(kPeerPatience, "asking etcd", parts_.kv.commit(std::move(transaction)));
    saved_ = saves;
  } catch (const Error& error) {
    spdlog::debug("the webhook's progress is not saved yet: {}", error.what());
  }
}

Task<> WebhookService::send_oldest() {
  const auto is_current = [this] {
    return is_sender_ && webhook_.find("") != nullptr && sum_of(*webhook_.find("")) == progress_.of;
  };
  while (progress_.waiting.empty() || !is_current()) co_await news_.wait();
  const WebhookEvent event = progress_.waiting.front();
  const uint64_t of = progress_.of;
  const std::string trouble = co_await post_event(*webhook_.find(""), event);
  if (progress_.of != of) co_return;
  const bool is_news = std::exchange(progress_.trouble, trouble) != trouble;
  if (trouble.empty()) {
    std::erase_if(progress_.waiting, [&](const WebhookEvent& each) { return each.id == event.id; });
    progress_.delivered = runtime().wall_time();
  } else if (is_news) {
    spdlog::warn("the webhook fails, and is tried again: {}", trouble);
  }
  if (trouble.empty() || is_news) ++progress_.saves;
  co_await save();
  back_off_ = trouble.empty() ? 0s : std::clamp(2 * back_off_, kFirstBackOff, kLongestBackOff);
  for (const Instant next = now() + back_off_; now() < next && progress_.of == of;)
    co_await news_.wait_for(next - now());
}

}  // namespace varve::control
