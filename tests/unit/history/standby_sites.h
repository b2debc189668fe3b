#pragma once

#include <sstream>

#include "history/standby/service.h"
#include "reader.h"
#include "world/sim_standby.h"

namespace varve::standby_sites {

constexpr uint64_t kVolume = 8 * kMiB;

// A protected volume of unique bytes, and its standby.
struct Sites {
  explicit Sites(Estate& in) : estate(in) {
    host.primary->tamper(make_write(0, unique_bytes(in.world, kVolume)));
  }

  Task<> begin() {
    co_await host.protect();
    co_await estate.ship();
  }

  Task<> write_pages(int count) {
    for (; count > 0; --count) {
      const uint64_t page = estate.world.below(kVolume / (4 * kKiB));
      co_await host.make(make_write(page * 4 * kKiB, unique_bytes(estate.world, 4 * kKiB)));
    }
    co_await estate.ship();
  }

  Task<> with_service(standby::Options options, std::function<Task<>(standby::Service&)> use) {
    sim::SimDisk scratch(estate.world);
    const auto cache = co_await scratch.open("cache");
    options.groups = {"g"};
    options.disk_cache = 64 * kMiB;
    standby::Service service(
        {*estate.admin_store, {}}, [this](const std::string&) { return folder.attach(); }, *cache, options);
    co_await use(service);
  }

  Task<standby::GroupStatus> catch_up(standby::Options options = {}) {
    standby::GroupStatus status;
    co_await with_service(std::move(options), [&](standby::Service& service) -> Task<> {
      co_await service.catch_up();
      status = service.groups().at("g");
    });
    co_return status;
  }

  Task<std::string> refusal() {
    const standby::GroupStatus status = co_await catch_up();
    co_return status.trouble ? status.trouble->what() : "none";
  }

  Task<bool> holds(Bytes content) { co_return co_await folder.content("v.img") == content; }
  Task<bool> is_current() { return holds(host.primary->content()); }

  // The image with the saved ranges laid over it.
  Task<Bytes> with_saved(const standby::GroupStatus& status) {
    std::string image((co_await folder.content("v.img")).text());
    std::istringstream ranges{std::string((co_await folder.content(status.sum.saved.at(0))).text())};
    const Bytes saved = co_await folder.content(status.sum.saved.at(1));
    for (size_t offset = 0, length = 0; ranges >> offset >> length;) {
      image.resize(std::max(image.size(), offset + length));
      image.replace(offset, length, saved.text().substr(offset, length));
    }
    co_return Bytes(image);
  }

  Estate& estate;
  TestHost host{estate, kVolume};
  sim::SimFolder folder{estate.world};
};

inline Bytes with_text(const Bytes& content, size_t offset, std::string_view text) {
  return Bytes(std::string(content.text()).replace(offset, text.size(), text));
}

}  // namespace varve::standby_sites
