// The S3 client against a server whose every answer the test chooses.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <deque>

#include "base/runtime/event_loop.h"
#include "clients/s3/s3_store.h"

namespace varve::scripted {

using Answer = std::function<void(httplib::Response&)>;
constexpr Urgency kData = Urgency::kData;

inline Answer bare(int status, const std::string& body, const httplib::Headers& headers = {}) {
  return [=](httplib::Response& response) {
    response.status = status;
    response.body = body;
    response.headers = headers;
  };
}

// As the store's own are.
inline Answer answer(int status, const std::string& body, httplib::Headers headers = {}) {
  headers.emplace("ETag", "\"1\"");
  return bare(status, body, headers);
}

inline Answer error(int status, const std::string& code, const httplib::Headers& headers = {}) {
  return answer(status, "<?xml version=\"1.0\"?><Error><Code>" + code + "</Code></Error>", headers);
}

class S3QuirksTest : public testing::Test {
 protected:
  S3QuirksTest() {
    const auto handle = [this](const httplib::Request& request, httplib::Response& response) {
      const_cast<httplib::Request&>(request).ranges.clear();  // Or the server would cut the answer itself.
      const std::lock_guard lock(mutex_);
      requests_.push_back(request);
      script_.front()(response);
      if (script_.size() > 1) script_.pop_front();
    };
    server_.Get(".*", handle)
        .Put(".*", handle)
        .Post(".*", handle)
        .Delete(".*", handle)
        .set_keep_alive_timeout(1);
    options_.url = fmt::format("http://127.0.0.1:{}/b", server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }

  ~S3QuirksTest() override {
    server_.stop();
    thread_.join();
  }

  // The last answer repeats.
  void script(std::deque<Answer> answers) {
    const std::lock_guard lock(mutex_);
    script_ = std::move(answers);
    requests_.clear();
  }

  std::vector<httplib::Request> requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

  void run(const std::function<Task<>(S3Store&)>& test) {
    S3Store store(options_);
    loop_.run([&] { return test(store); });
  }

  EventLoop loop_;
  S3Options options_{.access_key = "a", .secret_key = "s"};

 private:
  std::mutex mutex_;
  std::deque<Answer> script_;
  std::vector<httplib::Request> requests_;
  httplib::Server server_;
  std::thread thread_;
};

}  // namespace varve::scripted
