#include "history/rescue.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/io/descriptor.h"
#include "base/io/zeroing.h"
#include "base/runtime/offload.h"
#include "base/util/range_set.h"
#include "base/util/units.h"
#include "cli/reading.h"
#include "protocol/stray_messages.h"

namespace varve::cli::rescue_cc {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string group;
  fs::path folder;
  std::string until;
  bool drop = false;
  bool yes = false;
  ReadingOptions reading;
};

// One volume's part of a layer: a sparse file, and the list of the ranges in it that count. Calls block.
class Overlay {
 public:
  explicit Overlay(std::string stem)
      : stem_(std::move(stem)), file_(stem_ + ".saved", O_RDWR | O_CREAT | O_EXCL) {}

  void apply(const Record& change) {
    if (change.kind == RecordKind::kResize) return resize(change.length);
    const Range range{change.offset, change.length};
    if (change.kind == RecordKind::kWrite) file_.write(range.offset, {change.payload});
    if (change.kind == RecordKind::kZero) {
      if (file_.size() < range.end()) file_.truncate(range.end());
      for (const Range& written : ranges_.parts_in(range)) zero_range(file_, written, false);
    }
    ranges_.add(range);
  }

  // The list comes last, so a file that has one is whole.
  Json finish() {
    file_.sync();
    std::string lines;
    uint64_t bytes = 0;
    for (const Range& range : ranges_.parts_in({0, kMaxVolumeSize})) {
      lines += fmt::format("{} {}\n", range.offset, range.length);
      bytes += range.length;
    }
    Descriptor list(stem_ + ".partial", O_WRONLY | O_CREAT | O_EXCL);
    list.write(0, {Bytes(std::move(lines))});
    list.sync();
    fs::rename(list.path(), stem_ + ".ranges");
    return {{"saved", file_.path()},
            {"ranges", stem_ + ".ranges"},
            {"bytes", bytes},
            {"size", size_ ? Json(*size_) : Json()}};
  }

 private:
  // What was cut off and has come back is zeros, whatever the image below holds.
  void resize(uint64_t size) {
    if (size_ && *size_ < size) ranges_.add(Range::between(*size_, size));
    ranges_.remove(Range::between(size, kMaxVolumeSize));
    file_.truncate(size);
    size_ = size;
  }

  std::string stem_;
  Descriptor file_;
  RangeSet ranges_;
  std::optional<uint64_t> size_;
};

// Only one layer's files are open at a time.
class Overlays {
 public:
  explicit Overlays(fs::path folder) : folder_(std::move(folder)) {}

  void apply(size_t layer, const std::string& volume, const Record& change) {
    if (layer != layer_) finish();
    layer_ = layer;
    fs::create_directories(folder_);
    open_.try_emplace(volume, folder_ / fmt::format("{}.{}", volume, layer)).first->second.apply(change);
  }

  void finish() {
    if (open_.empty()) return;
    for (auto& [volume, overlay] : open_) finished_[layer_].emplace_back(overlay.finish())["name"] = volume;
    open_.clear();
    Descriptor(folder_, O_RDONLY | O_DIRECTORY).sync();
  }

  const std::vector<Json>& volumes_of(size_t layer) { return finished_[layer]; }

 private:
  fs::path folder_;
  size_t layer_ = 0;
  std::map<std::string, Overlay> open_;
  std::map<size_t, std::vector<Json>> finished_;
};

Task<> write_layers(Invocation& invocation, const Options& options, Source& source) {
  const auto until = options.until.empty() ? std::nullopt : std::optional(parse_time(options.until));
  Overlays overlays(options.folder);
  const Rescued rescued =
      co_await rescue(source, until, [&](size_t layer, const std::string& volume, Record change) -> Task<> {
        co_await offload(Pool::kBlocking, [&] { overlays.apply(layer, volume, change); });
      });
  co_await offload(Pool::kBlocking, [&] { overlays.finish(); });
  Json layers = Json::array();
  Table table{{"FILE", "FROM", "WRITTEN", "UNTIL", "LAY IT OVER"}};
  for (const RescuedLayer& layer : rescued.layers) {
    const std::string from = layer.is_of_strays ? "strays" : "history";
    const std::string over = layer.over ? co_await name_of_point(source, *layer.over) : "";
    layers.push_back({{"from", from},
                      {"over", layer.over ? Json(over) : Json()},
                      {"until", format_time(layer.until)},
                      {"volumes", overlays.volumes_of(layer.number)}});
    for (const Json& volume : overlays.volumes_of(layer.number)) {
      table.push_back({volume["saved"].get<std::string>(), from, format_size(volume["bytes"].get<uint64_t>()),
                       format_time(layer.until),
                       layer.over ? source.group() + "@" + over : "what the disk held before"});
    }
  }
  for (const std::string& warning : rescued.warnings) spdlog::warn("{}", warning);
  invocation.print(
      {{"group", source.group()},
       {"layers", layers},
       {"warnings", rescued.warnings},
       {"damage", rescued.damage}},
      layers.empty()
          ? fmt::format("Nothing was rescued: no saved write of {} was found outside its points.",
                        source.group())
          : format_table(table) +
                "\nThese are no points, and may lack writes. Lay them over a copy, in order, and check it.");
  if (!rescued.damage.empty())
    throw Error(ErrorCode::kDamaged, "some writes could not be rescued: {}", fmt::join(rescued.damage, "; "));
}

Task<> drop(Invocation& invocation, const Options& options) {
  ClusterClient& cluster = invocation.cluster();
  DropStraysRequest request{(co_await cluster.locate(options.group, kPatience)).group.id};
  uint64_t bytes = 0;
  for (const ListedObject& object : co_await cluster.call_any(ListStraysRequest{request.group}, kPatience)) {
    request.keys.push_back(object.key);
    bytes += object.size;
  }
  if (bytes > 0) {
    confirm(fmt::format("This deletes {} of writes to {} that may be in no point.", format_size(bytes),
                        options.group),
            options.yes);
    co_await cluster.call_any(request, 4 * kPatience);
  }
  invocation.print({{"group", options.group}, {"dropped_bytes", bytes}},
                   bytes > 0 ? fmt::format("Dropped the strays of {}.", options.group)
                             : options.group + " has no strays.");
}

Task<> run(Invocation& invocation, const Options& options) {
  if (options.drop) co_return co_await drop(invocation, options);
  if (options.folder.empty()) throw Error(ErrorCode::kUsage, "give --to DIR, or --drop");
  if (fs::exists(options.folder) && (!fs::is_directory(options.folder) || !fs::is_empty(options.folder)))
    throw Error(ErrorCode::kExists, "{} is not an empty folder", options.folder.string());
  co_await with_history(invocation, options.reading, options.group,
                        [&](Source& source) { return write_layers(invocation, options, source); });
}

const Registration kRescue([](CLI::App& varve) {
  auto [command, options] = add_command(
      varve, "rescue", "Get back the saved writes that are in no point, to lay over a restored image", run);
  command.add_option("GROUP", options.group, "The group")->required();
  command.add_option("--to", options.folder, "An empty folder for VOLUME.N.saved and VOLUME.N.ranges")
      ->type_name("DIR");
  command
      .add_option("--until", options.until,
                  "Leave out later writes. Name a time inside a gap that has since closed to get its writes")
      ->type_name("TIME");
  add_reading_options(command, options.reading);
  command.add_flag("--drop", options.drop, "Delete the group's strays instead")
      ->excludes("--to", "--until", "--from-store");
  command.add_flag("--yes", options.yes, "Do not ask");
  add_examples(command, {"varve rescue shop --to rescued", "varve rescue shop --drop"});
});

}  // namespace
}  // namespace varve::cli::rescue_cc
