#include "host/service/moved_primary.h"

#include "host/splitter/lineage.h"

namespace varve::service {
namespace {

// The state directory is still the other splitter's, and says nothing of this disk.
class NoState : public Disk {
 public:
  Task<std::unique_ptr<File>> open(std::string) override { refuse(); }
  Task<std::vector<std::string>> list() override { refuse(); }
  Task<> remove(std::string) override { refuse(); }
  Task<> save(std::string, Bytes) override { refuse(); }
  Task<std::optional<Bytes>> load(std::string) override { refuse(); }
  Task<> overwrite(std::string, Bytes) override { refuse(); }

 private:
  [[noreturn]] static void refuse() { throw Error(ErrorCode::kFailed, "the state directory is in use"); }
};

}  // namespace

Task<> judge_moved_primary(Station& station, std::string name, std::shared_ptr<Descriptor> file) {
  constexpr Duration kClusterPatience = 10s;
  const splitter::SplitterOptions& options = station.options.splitter;
  const auto volume = splitter::VolumeName::parse(name);
  if (splitter::claim_for(options.claims, volume)) co_return;
  const auto primary = splitter::open_primary(file);
  NoState state;
  splitter::Host host{state, station.cluster, splitter::CopyThrottle(0, 0, 1), 1, options.supersedes_until};
  splitter::Replica replica(host, volume, *primary);
  try {
    const VolumeView view = co_await station.cluster.call_leader(
        volume.group, DescribeVolumeRequest{.volume = volume.volume}, kClusterPatience);
    co_await splitter::Lineage(replica).claim(view, false, kClusterPatience);
  } catch (const Error& error) {
    throw Error(error.code(), "cannot protect {}: {}", name, error.what());
  }
}

}  // namespace varve::service
