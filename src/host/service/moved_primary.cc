#include "host/service/moved_primary.h"

#include "host/splitter/lineage.h"
#include "host/splitter/note_file.h"
#include "host/splitter/origin_start.h"

namespace varve::service {
namespace {

constexpr Duration kClusterPatience = 10s;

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

Task<WriteId> judge_moved_primary(Station& station, std::string name, std::shared_ptr<Descriptor> file) {
  const splitter::SplitterOptions& options = station.options.splitter;
  const auto volume = splitter::VolumeName::parse(name);
  const splitter::DiskTerms terms = station.terms_of(name);
  std::optional<splitter::Claim> claim = terms.claim_for(volume);
  if (claim && splitter::read_note(station.options.state, volume).find_claim(claim->sum)) claim.reset();
  const auto primary = splitter::open_primary(file);
  NoState state;
  splitter::Host host{state, station.cluster, splitter::CopyThrottle(0, 0, 1), 1, terms};
  for (const auto& [each, path] : station.options.paths)
    host.named.push_back(splitter::VolumeName::parse(each));
  if (!claim) host.terms.claims.clear();
  host.checked_first = options.checked_first;
  splitter::Replica replica(host, volume, *primary);
  try {
    const VolumeView view = co_await station.cluster.call_leader(
        volume.group, DescribeVolumeRequest{.volume = volume.volume}, kClusterPatience);
    if (!claim) {
      co_await splitter::Lineage(replica).claim(view, false, kClusterPatience);
    } else if (!terms.fills) {
      co_await splitter::rehearse_check(replica, view, *claim, kClusterPatience);
    } else if (!options.older_fills.contains(name)) {
      co_await splitter::rehearse_fill(replica, view, *claim, kClusterPatience);
    }
    co_return view.state.last_change();
  } catch (const Error& error) {
    throw Error(error.code(), "cannot protect {}: {}", name, error.what());
  }
}

Task<> require_unwritten(Station& station, std::string name, WriteId last_change) {
  const auto [group, volume] = splitter::VolumeName::parse(name);
  const VolumeView view =
      co_await station.cluster.call_leader(group, DescribeVolumeRequest{.volume = volume}, kClusterPatience);
  if (view.state.last_change() != last_change)
    throw Error(ErrorCode::kFailed, "{} was written while its new disk was judged: stop its clients first",
                name);
}

}  // namespace varve::service
