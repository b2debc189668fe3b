// The splitter behind nbdkit, to compare with our own server. Configure with
// -DVARVE_NBDKIT=ON -DCMAKE_POSITION_INDEPENDENT_CODE=ON, and run:
//   nbdkit -f nbdkit-varve.so config=FILE state=DIR volume=GROUP/VOLUME=PATH...
#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_PARALLEL
#include <fcntl.h>
#include <nbdkit-plugin.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/descriptor.h"
#include "base/event_loop.h"
#include "base/local_disk.h"
#include "net/tls_network.h"
#include "splitter/file_primary.h"
#include "splitter/splitter.h"

namespace varve {
namespace {

struct Served {
  explicit Served(const std::string& path) : file(path, O_RDONLY) {}
  Descriptor file;
  nbd::Export* volume = nullptr;
};

std::map<std::string, std::string> settings;
std::map<std::string, Served> served;
Runtime* home = nullptr;
Scope* calls = nullptr;

Task<> run_splitter(std::promise<void>& started) {
  const Config config = load_config(settings["config"]);
  TlsNetwork network(config.credentials);
  RpcClient rpc(network);
  ClusterClient cluster(rpc, config.nodes);
  LocalDisk state(settings["state"]);
  std::vector<std::unique_ptr<splitter::Primary>> primaries;
  splitter::SplitterOptions options;
  for (const auto& [name, entry] : served) {
    primaries.push_back(splitter::open_primary(entry.file.path()));
    options.volumes.push_back({splitter::VolumeName::parse(name), primaries.back().get()});
  }
  splitter::Splitter volumes(state, cluster, options);
  co_await volumes.start();
  for (const auto& [name, volume] : volumes.exports()) served.at(name).volume = volume;
  Scope scope;
  home = &runtime();
  calls = &scope;
  started.set_value();
  co_await volumes.watch_for_failures();
}

// Blocks one of nbdkit's threads while the call runs on the loop.
int call(void* handle, const std::function<Task<>(nbd::Export&)>& body) {
  const auto result = std::make_shared<std::promise<int>>();
  home->post([&body, handle, result] {
    calls->spawn([&body, handle, result]() -> Task<> {
      try {
        co_await body(*static_cast<Served*>(handle)->volume);
        result->set_value(0);
      } catch (const Error&) {
        result->set_value(-1);
      }
    });
  });
  return result->get_future().get();
}

nbdkit_plugin make_plugin() {
  nbdkit_plugin plugin{};
  plugin.name = "varve";
  plugin.config = [](const char* key, const char* value) {
    const std::string text = value;
    if (std::string_view(key) == "volume")
      served.try_emplace(text.substr(0, text.find('=')), text.substr(text.find('=') + 1));
    settings[key] = text;
    return 0;
  };
  plugin.after_fork = [] {
    static std::promise<void> started;
    std::thread([] { EventLoop().run([] { return run_splitter(started); }); }).detach();
    started.get_future().get();
    return 0;
  };
  plugin.open = [](int) -> void* {
    const auto found = served.find(nbdkit_export_name());
    return found == served.end() ? nullptr : &found->second;
  };
  plugin.get_size = [](void* handle) {
    return static_cast<int64_t>(static_cast<Served*>(handle)->file.size());
  };
  plugin.pread = [](void* handle, void* into, uint32_t count, uint64_t offset, uint32_t) {
    return ::pread(static_cast<Served*>(handle)->file.number(), into, count, static_cast<off_t>(offset)) ==
                   count
               ? 0
               : -1;
  };
  plugin.pwrite = [](void* handle, const void* from, uint32_t count, uint64_t offset, uint32_t) {
    const Bytes content = Bytes::copy_of({static_cast<const uint8_t*>(from), count});
    return call(handle, [&](nbd::Export& volume) { return volume.write(offset, content); });
  };
  plugin.flush = [](void* handle, uint32_t) {
    return call(handle, [](nbd::Export& volume) { return volume.flush(); });
  };
  return plugin;
}

nbdkit_plugin plugin = make_plugin();

}  // namespace
}  // namespace varve

using varve::plugin;
NBDKIT_REGISTER_PLUGIN(plugin)
