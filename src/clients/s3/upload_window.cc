#include "clients/s3/upload_window.h"

#include <algorithm>

namespace varve {
namespace {

constexpr uint64_t kLargestThatNeverWaits = 64 * kKiB;
constexpr double kMargin = 3;  // Other nodes may begin to use the link too.

// A cut may have been an accident. If it was not, forgetting it costs one more.
constexpr Duration kCutIsRecalled = 1h;

}  // namespace

UploadWindow::Turn::Turn(UploadWindow& window, uint64_t size)
    : window_(window), size_(size), load_(window.under_way_ += size) {}

UploadWindow::Turn::~Turn() {
  window_.under_way_ -= size_;
  window_.changed_.notify();
}

// A quick upload may have been too small to fill the link, so it only widens the window.
void UploadWindow::Turn::arrived() {
  if (!window_.is_narrowed()) return;
  const double taken = to_seconds(std::max<Duration>(now() - began_, 1ms));
  const double wanted = to_seconds(window_.allowed_) / kMargin;
  const auto load = static_cast<double>(std::max(load_, window_.under_way_));
  const auto fits =
      static_cast<uint64_t>(std::min(load * wanted / taken, static_cast<double>(window_.most_)));
  window_.limit_ = taken < wanted ? std::max(window_.limit_, fits) : fits;
}

void UploadWindow::Turn::was_cut() {
  window_.limit_ = 0;
  window_.allowed_ = now() - began_;
  window_.narrowed_until_ = now() + kCutIsRecalled;
}

Task<std::unique_ptr<UploadWindow::Turn>> UploadWindow::enter(uint64_t size) {
  if (size <= kLargestThatNeverWaits) co_return nullptr;
  const auto first = co_await door_.acquire();
  while (under_way_ > 0 && under_way_ + size > (is_narrowed() ? limit_ : most_)) co_await changed_.wait();
  co_return std::make_unique<Turn>(*this, size);
}

}  // namespace varve
