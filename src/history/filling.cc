#include "history/filling.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/io/identity.h"
#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/outage.h"
#include "protocol/fill_messages.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPlan = "plan";
constexpr Duration kPatience = 15s;
constexpr Duration kPauseInOutage = 2s;
constexpr Duration kSampleEvery = 1s;
constexpr size_t kSamplesOfMoment = 32;
constexpr size_t kSamplesFollowed = 16;
constexpr uint64_t kStamps = 8;
constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kComparedAtOnce = 4 * kMiB;

std::string log_name(const std::string& volume) { return volume + ".changed"; }

// Away from the round offsets that file systems favour.
std::vector<Range> stamped_pages(uint64_t size) {
  std::vector<Range> pages;
  for (uint64_t i = 1; i <= kStamps; ++i)
    pages.push_back(Range{size / (kStamps + 1) * i / kPage * kPage, kPage}.within({0, size}));
  return pages;
}

Bytes page_of(uint64_t stamp) {
  std::string page;
  while (page.size() < kPage) page += fmt::format("varve is filling this: {:016x}\n", stamp);
  return Bytes(std::move(page)).slice(0, kPage);
}

// Of an unfinished fill's disks, only its target and the copies of that have one.
bool lacks_stamps(const fs::path& path, uint64_t stamp, uint64_t size) {
  const Descriptor file(path, O_RDONLY);
  return stamp != 0 && std::ranges::none_of(stamped_pages(size), [&](Range page) {
           return file.read(page.offset, page.length) == page_of(stamp).slice(0, page.length);
         });
}

}  // namespace

std::optional<Begun> Filling::find_begun(const fs::path& state) {
  if (std::error_code ignored; !fs::exists(state / kPlan, ignored)) return std::nullopt;
  const Descriptor file(state / kPlan, O_RDONLY);
  const FillPlan plan = open_plan(file.read(0, file.size()));
  return Begun{plan.group, plan.time, plan.position};
}

Filling::Filling(Moment& moment, fs::path state, Paths paths)
    : moment_(moment), folder_(std::move(state)), state_(folder_), paths_(std::move(paths)) {}

Task<> Filling::open(Questions ask) {
  plan_ = {.group = (co_await moment_.source().catalogue())->group.id, .time = moment_.mark().time};
  for (const auto& [name, path] : paths_) plan_.paths[name] = fs::absolute(path).lexically_normal();
  if (const auto stored = co_await state_.load(kPlan)) {
    FillPlan earlier = open_plan(*stored);
    if (std::tie(earlier.group, earlier.time, earlier.paths) !=
        std::tie(plan_.group, plan_.time, plan_.paths)) {
      throw Error(
          ErrorCode::kExists,
          "{} belongs to another fill, of the point {}: give that point and the same --fill paths to go "
          "on with it, or choose another folder",
          folder_.string(), format_time(earlier.time));
    }
    plan_ = std::move(earlier);
    co_await go_on(ask);
  } else {
    co_await begin(paths_, ask);
  }
  plan_.position = moment_.position();
  if (plan_.token == 0) plan_.token = runtime().random() | 1;
  for (const auto& [name, path] : paths_) {
    FilledTarget& target = plan_.targets[name];
    target.identity = identity_of(path);
    target.lasting_name = lasting_name_of(path);
    std::deque<ContentSample>& intact = sampling_[name].intact;
    for (ContentSample& sample : target.written) {
      sample.is_sure = false;
      if (sample.is_in(Descriptor(path, O_RDONLY))) intact.push_back(sample);
      if (intact.size() > kSamplesFollowed) intact.pop_front();
    }
  }
  co_await save_plan();
  moment_.source().outlast_gaps();
}

// A file has its size before the plan names it, so one of another size has been changed by someone else.
Task<> Filling::begin(const Paths& paths, const Questions& ask) {
  co_await ask.may_overwrite(paths);
  for (const auto& [name, path] : paths) {
    Image(path, size_of(name)).file().sync();
    Descriptor(fs::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync();
    co_await state_.save(PageSums::beside(log_name(name)), {});
    co_await state_.save(log_name(name), {});
    plan_.targets[name].has_all_sums = true;
    plan_.targets[name].stamp = runtime().random() | 1;
  }
}

Task<> Filling::go_on(const Questions& ask) {
  Paths unknown;
  for (const auto& [name, path] : paths_) {
    if (!fs::exists(path) || !fs::exists(folder_ / log_name(name)))
      throw Error(ErrorCode::kNotFound, "a file of the fill of {} is gone: begin again with another folder",
                  name);
    const bool has_changes = fs::file_size(folder_ / log_name(name)) > 0;
    PageSums sums(PageSums::beside(folder_ / log_name(name)));
    const bool is_resized = fs::is_regular_file(path) && fs::file_size(path) != size_of(name);
    if (is_resized && has_changes) {
      throw Error(ErrorCode::kExists,
                  "{} has been resized or replaced since it was filled, and stays as it is. If it has been "
                  "handed over, protect it. To overwrite it, choose another folder",
                  path.string());
    }
    // A plan of 0.2.0 has nothing that tells its target from any other disk.
    if (!plan_.targets.contains(name)) {
      if (has_changes) ask.is_the_same_target(path);
      if (!has_changes) unknown[name] = path;
      continue;
    }
    const FilledTarget target = co_await telling_samples(name);
    Recognition found = co_await offload(Pool::kBlocking, [&] {
      return recognise(path, target, sums, Overlay::changes_in(folder_ / log_name(name)), plan_.has_ended);
    });
    if (found == Recognition::kCopy && (plan_.has_ended || lacks_stamps(path, target.stamp, size_of(name)))) {
      if (!co_await has_the_moment(name, sums)) found = Recognition::kOther;
    }
    if (found == Recognition::kOther) ask.is_the_same_target(path);
    if (found == Recognition::kUnknown || is_resized) unknown[name] = path;
    co_await offload(Pool::kBlocking,
                     [&] { sums.forget_missing(Descriptor(path, O_RDONLY), found == Recognition::kOther); });
  }
  if (!unknown.empty()) co_await begin(unknown, ask);
}

VolumeId Filling::id_of(const std::string& volume) const {
  const auto is_named = [&](const auto& entry) { return entry.second.name == volume; };
  return std::ranges::find_if(moment_.volumes(), is_named)->first;
}

std::unique_ptr<Overlay> Filling::make_overlay(const VolumeShape& volume) {
  if (!paths_.contains(volume.name)) return nullptr;
  const fs::path& path = paths_.at(volume.name);
  auto overlay = std::make_unique<Overlay>(path, volume.size, folder_ / log_name(volume.name));
  const bool is_copied = gaps_between(overlay->held(0, volume.size), {0, volume.size}).empty();
  if (!plan_.has_ended || !is_copied) unfinished_.insert(volume.name);
  overlay->before_change = std::bind_front(&Filling::note_change, this, volume.name);
  for (const auto& [id, shape] : moment_.volumes()) {
    if (shape.name == volume.name) overlays_[id] = overlay.get();
  }
  return overlay;
}

// A write that covers a sample is sampled too. That is saved first, so the target has the one or the other.
Task<> Filling::note_change(std::string volume, Range range, Bytes content) {
  std::vector<Range>& zeroings = plan_.targets.at(volume).long_zeroings;
  const auto covers_it = [&](Range earlier) { return range.within(earlier) == range; };
  if (range.length > PageSums::kLongestSummed && std::ranges::none_of(zeroings, covers_it)) {
    zeroings.push_back(range);
    co_await save_plan();
  }
  Sampling& sampling = sampling_[volume];
  const size_t covered = std::erase_if(
      sampling.intact, [&](const ContentSample& sample) { return !sample.range.within(range).empty(); });
  if (covered == 0 && !sampling.intact.empty() && now() < sampling.next) co_return;
  const auto sample = ContentSample::of(range.offset, content);
  if (!sample) co_return;
  sampling.next = now() + kSampleEvery;
  sampling.intact.push_back(*sample);
  if (sampling.intact.size() > kSamplesFollowed) sampling.intact.pop_front();
  plan_.targets.at(volume).add_written(*sample);
  co_await save_plan();
}

// The volume's old disk has the moment's bytes, so a write that left them as they were proves nothing.
Task<FilledTarget> Filling::telling_samples(std::string volume) {
  FilledTarget target = plan_.targets.at(volume);
  if (target.written.empty() || identity_of(paths_.at(volume)) == target.identity) co_return target;
  const std::vector<ContentSample> written = std::exchange(target.written, {});
  co_await parallel_for(written.size(), kSamplesFollowed, [&](size_t i) -> Task<> {
    const Range range = written[i].range;
    const Bytes before =
        co_await moment_.read(id_of(volume), range.offset, range.length, Fetching::kLeastBytes);
    if (checksum(before) != written[i].checksum) target.written.push_back(written[i]);
  });
  co_return target;
}

// Wherever no client has changed it. After a log replay, nothing else tells the damaged old disk from a copy.
Task<bool> Filling::has_the_moment(std::string volume, PageSums& sums) {
  const Descriptor file(paths_.at(volume), O_RDONLY);
  spdlog::info("{} is not known as the target that was filled, so it is first compared with the moment",
               file.path().string());
  const FilledTarget& target = plan_.targets.at(volume);
  RangeSet unsummed;
  for (const Range& range : target.long_zeroings) unsummed.add(range);
  for (const ContentSample& sample : target.written) {
    if (sample.is_in(file)) unsummed.add(sample.range);
  }
  const uint64_t size = size_of(volume);
  bool has_it = true;
  const auto compare = [&](size_t step) -> Task<> {
    if (!has_it) co_return;
    const Range range = Range{step * kComparedAtOnce, kComparedAtOnce}.within({0, size});
    const Bytes wanted =
        co_await moment_.read(id_of(volume), range.offset, range.length, Fetching::kLeastBytes);
    const bool is_equal = co_await offload(Pool::kBlocking, [&] {
      const Bytes found = file.read(range.offset, range.length);
      if (found.size() != wanted.size()) return false;
      for (uint64_t at = 0; at < range.length; at += kPage) {
        const Range page{range.offset + at, std::min(kPage, range.length - at)};
        if (found.slice(at, page.length) == wanted.slice(at, page.length)) continue;
        if (!sums.knows(page) && unsummed.parts_in(page).empty()) return false;
      }
      return true;
    });
    has_it = has_it && is_equal;
  };
  co_await parallel_for((size + kComparedAtOnce - 1) / kComparedAtOnce, kSamplesFollowed, compare);
  co_return has_it;
}

Task<> Filling::stamp_targets() {
  for (const std::string& volume : unfinished_) {
    if (const uint64_t stamp = plan_.targets.at(volume).stamp; stamp != 0)
      co_await overlays_.at(id_of(volume))->stamp(stamped_pages(size_of(volume)), page_of(stamp));
  }
}

Task<> Filling::note_end() {
  for (const auto& [id, overlay] : overlays_) {
    const VolumeShape& volume = moment_.volumes().at(id);
    const Extents extents = (co_await moment_.scan(range_of(id, 0, volume.size))).extents;
    std::vector<ContentSample> samples;
    for (size_t i = 0; i < extents.size(); i += (extents.size() / kSamplesOfMoment) + 1) {
      const Bytes content =
          co_await overlay->read({extents[i].offset, std::min(extents[i].length, 4 * kKiB)});
      if (const auto sample = ContentSample::of(extents[i].offset, content)) samples.push_back(*sample);
    }
    plan_.targets.at(volume.name).copied = std::move(samples);
  }
  plan_.has_ended = true;
  co_await save_plan();
}

Task<> Filling::save_plan() {
  const auto turn = co_await saving_.acquire();
  co_await state_.save(kPlan, seal_plan(plan_));
}

// A command's own hold ends minutes after a crash, and the fill may be taken up days later.
Task<> Filling::pin() {
  Source& source = moment_.source();
  const CreateBookmarkRequest request{.name = fill_bookmark(plan_.token),
                                      .pinned = true,
                                      .token = fill_token(plan_.token),
                                      .time = plan_.time};
  while (true) {
    try {
      co_await source.cluster().call_leader(source.group(), request, kPatience);
      spdlog::info("the moment is pinned as {}@{} until the fill ends", source.group(), request.name);
      co_return;
    } catch (const Error& error) {
      spdlog::warn("the moment could not be pinned: {}", error.what());
      if (error.code() != ErrorCode::kUnavailable) co_return;
    }
    co_await sleep_for(kPatience);
  }
}

Task<> Filling::unpin() {
  Source& source = moment_.source();
  try {
    co_await source.cluster().call_leader(source.group(), EndFillRequest{.secret = plan_.token}, kPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound)
      spdlog::warn("run `varve bookmark unpin {} {}`, which this command could not: {}", source.group(),
                   fill_bookmark(plan_.token), error.what());
  }
}

Task<std::optional<Error>> Filling::run(std::function<void(uint64_t done, uint64_t total)> progress) {
  Source& source = moment_.source();
  Scope pinning;
  if (source.has_cluster() && !plan_.has_ended) pinning.spawn(pin());
  const auto extents = co_await state_.open("extents");
  while (true) {
    std::optional<Error> failure;
    try {
      co_await stamp_targets();
      co_await fill_overlays(moment_, overlays_, *extents, progress);
      if (!plan_.has_ended) co_await note_end();
      co_await source.look_once_more();
      break;
    } catch (const Error& error) {
      failure = error;
    }
    if (!co_await is_outage(source, failure->code())) throw Error(*failure);
    spdlog::warn("the fill will begin again: {}", failure->what());
    co_await sleep_for(kPauseInOutage);
  }
  co_await state_.remove("extents");
  co_await race(pinning.join(), sleep_for(kPatience));  // Or its request might arrive after the next ones.
  pinning.cancel();
  if (source.has_cluster()) co_await unpin();
  if (find_outage(source.newest_state().gaps_and_withheld(), plan_.time) == nullptr) co_return std::nullopt;
  co_return Error(
      ErrorCode::kInGap,
      "the fill has ended, with all that its clients wrote. But a gap has been found around {}@{}, so "
      "the volumes may lack writes that were made before that moment",
      source.group(), format_time(plan_.time));
}

Task<> Filling::flush() {
  for (const auto& [volume, overlay] : overlays_) co_await overlay->flush();
}

}  // namespace varve
