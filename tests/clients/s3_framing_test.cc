// A body that only the end of its connection delimits may have been cut short.
#include "clients/scripted_store.h"

namespace varve::scripted {
namespace {

Answer without_length(int status, const std::string& body, const httplib::Headers& headers = {}) {
  return [=](httplib::Response& response) {
    answer(status, "", headers)(response);
    response.set_content_provider("text/plain", [body](size_t, httplib::DataSink& sink) {
      sink.write(body.data(), body.size());
      return false;
    });
  };
}

TEST_F(S3QuirksTest, AnObjectWithoutALengthIsAskedForAgainAsARange) {
  run([&](S3Store& store) -> Task<> {
    const httplib::Headers range = {{"Content-Range", "bytes 0-4/5"}};
    script(
        {without_length(200, "wh"), without_length(206, "who", range), without_length(206, "whole", range)});
    EXPECT_EQ((co_await store.get("k", kData)).value().text(), "whole");

    script({answer(200, "whole")});
    co_await store.get("k", kData);
    EXPECT_EQ(requests().size(), 1);
  });
}

}  // namespace
}  // namespace varve::scripted
