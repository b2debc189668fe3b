#include "simulator/standby.h"

#include <spdlog/spdlog.h>

#include "world/failure.h"

namespace varve::sim {
namespace {

constexpr size_t kMemory = 8 * kMiB;
constexpr uint8_t kJunk = 0xdd;

Task<Images> read_images(SimFolder& folder, std::string group, standby::Held held) {
  Images images;
  for (const auto& [id, volume] : held.volumes) {
    const Bytes content = co_await folder.content(standby::image_name(volume.name));
    require(content.size() == volume.size || folder.is_device(standby::image_name(volume.name)),
            "the standby's {}/{} has the wrong size", group, volume.name);
    images[volume.name].assign(content.data(), content.data() + volume.size);
  }
  co_return images;
}

std::set<std::string> said_to_be_uncopied(const standby::Held& held) {
  constexpr std::string_view kWords = " lacks the volume ";
  std::set<std::string> volumes;
  for (const std::string& warning : held.warnings) {
    const size_t at = warning.find(kWords);
    if (at != std::string::npos)
      volumes.insert(warning.substr(0, warning.find(',', at)).substr(at + kWords.size()));
  }
  return volumes;
}

}  // namespace

SimFolder& StandbyMachine::folder_of(const std::string& group) {
  return folders_.try_emplace(group, estate_.world).first->second;
}

void StandbyMachine::power_cut() {
  Machine::power_cut();
  for (auto& [group, folder] : folders_) folder.disk.power_cut();
}

Task<> StandbyMachine::with_service(Duration delay, std::function<Task<>(standby::Service&)> use,
                                    std::string taken_back) {
  World& world = estate_.world;
  const auto store = estate_.store.attach(name());
  const auto cache = co_await disk.open("cache");
  standby::Options options{.all = true,
                           .delay = delay,
                           .every = spread(world, 200ms, 3s),
                           .verify_within = spread(world, 1s, 5min),
                           .memory = kMemory,
                           .disk_cache = world.chance(0.2) ? 0 : spread(world, 4 * kKiB, 4 * kMiB)};
  for (const auto& [group, folder] : folders_) options.found.push_back(group);
  if (!taken_back.empty()) {
    options.all = false;
    options.groups = {taken_back};
    options.takes_back = true;
  }
  standby::Service service(
      {*store, estate_.key}, [this](const std::string& group) { return folder_of(group).attach(); }, *cache,
      options);
  co_await use(service);
}

Task<> StandbyMachine::live() {
  const Duration delay = estate_.world.chance(0.2) ? spread(estate_.world, 100ms, 20s) : 0s;
  co_await with_service(delay, [this](standby::Service& service) -> Task<> {
    service.start();
    co_await stop_.wait();
    co_await service.stop();
    has_stopped_ = true;
    co_await stop_.wait();
  });
}

// Some volumes begin on an old file, or on a device that is larger than they will ever be.
Task<> StandbyMachine::install() {
  World& world = estate_.world;
  for (const VolumePlan& volume : estate_.plan.volumes) {
    if (!world.chance(0.3)) continue;
    const bool is_device = world.chance(0.5);
    const std::vector junk(is_device ? 2 * volume.size : world.below(2 * volume.size), kJunk);
    co_await folder_of(estate_.plan.groups[volume.group].name)
        .put(standby::image_name(volume.name), Bytes(junk), is_device);
  }
}

Task<> StandbyMachine::interrupt() {
  World& world = estate_.world;
  co_await sleep_for(spread(world, 100ms, 8s));
  if (world.chance(0.7)) {
    co_await folder_of(pick(world, estate_.plan.groups).name).changed.wait_for(10s);
    co_await sleep_for(spread(world, 1us, 3ms));
  }
  if (world.chance(0.2)) {
    has_stopped_ = false;
    stop_.notify();
    while (!has_stopped_) co_await sleep_for(50ms);
    for (auto& [group, folder] : folders_) {
      const auto attached = folder.attach();
      const standby::StandbyNote note = co_await standby::load_note(*attached);
      require(!note.pending, "a standby that has stopped cleanly leaves {} between two moments", group);
    }
  }
  spdlog::info("the standby goes down");
  world.chance(0.5) ? kill() : power_cut();
}

Task<std::optional<standby::Held>> StandbyMachine::audit(const std::string& group, Auditor& auditor) {
  SimFolder& folder = folder_of(group);
  const std::optional<standby::Held> held = co_await folder.finish();
  if (!held) co_return held;
  Images images = co_await read_images(folder, group, *held);
  spdlog::info("the standby holds {} as of {}", group, clock_text(held->time));
  auditor.add_standby(held->time, std::move(images), held->is_unproven, said_to_be_uncopied(*held));
  co_return held;
}

Task<> StandbyMachine::run(std::deque<Auditor>& auditors) {
  World& world = estate_.world;
  co_await install();
  while (true) {
    start();
    co_await interrupt();
    for (size_t group = 0; group < auditors.size(); ++group) {
      if (world.chance(0.6)) co_await audit(estate_.plan.groups[group].name, auditors[group]);
    }
    if (world.chance(0.2)) co_await sleep_for(spread(world, 1s, 30s));  // Its moments may expire.
  }
}

Task<> StandbyMachine::catch_up(std::deque<Auditor>& auditors, bool was_adopted) {
  kill();
  std::map<std::string, standby::GroupStatus> results;
  const auto run_once = [&](standby::Service& service) -> Task<> {
    co_await service.catch_up();
    for (const auto& [group, status] : service.groups()) results[group] = status;
  };
  co_await with_service(0s, run_once);
  for (size_t index = 0; index < auditors.size(); ++index) {
    const std::string& group = estate_.plan.groups[index].name;
    auto held = co_await audit(group, auditors[index]);
    // Across an adoption it cannot tell a moment that a gap has since taken in from one that the bucket has
    // lost. So it keeps those bytes, until it is told to drop them.
    const std::optional<Error> refusal = results[group].trouble;
    if (was_adopted && held && refusal &&
        std::string_view(refusal->what()).starts_with("the bucket has gone back") &&
        co_await failure_of(restore_point(estate_, group, held->time, true)) == ErrorCode::kInGap) {
      co_await with_service(0s, run_once, group);
      held = co_await audit(group, auditors[index]);
    }
    const auto latest = co_await estate_.attempt(restore_point(estate_, group, Latest{}, true));
    const std::optional<Error>& trouble = results[group].trouble;
    bool has_reached = !latest || (held && held->time == latest->label);
    // It does not go back to an earlier time of the same bytes, or wait for an added volume's first copy.
    if (latest && held && held->time > latest->label) {
      const Images images = co_await read_images(folder_of(group), group, *held);
      has_reached = !trouble && (images == latest->images || !said_to_be_uncopied(*held).empty());
    }
    require(has_reached, "the standby does not reach {}@latest: {}", group,
            trouble ? trouble->what() : "it sees no trouble");
  }
}

}  // namespace varve::sim
