// The reducer alone, on captured streams: ratio and CPU, without journals, timelines or a network.
// Every write is read back and compared.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <deque>
#include <ranges>

#include "base/io/local_disk.h"
#include "base/runtime/event_loop.h"
#include "base/runtime/machine.h"
#include "base/runtime/scope.h"
#include "bench/reducer/stand_ins.h"
#include "bench/reducer/stream.h"
#include "stored/pack/pack_reader.h"

namespace varve::bench {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::string> names{"pg", "pgtext", "pgcalm", "maria", "tree", "batch"};
  int effort = 4;
  size_t cache = ReducerOptions{}.cache_size / kMiB;
  size_t disk_cache = 0;
  size_t batch = 64;
  size_t in_flight = 1;
  size_t uploading = 0;
  size_t write_size = 32 * kMiB;
  std::filesystem::path scratch;
  bool has_index = false;
  bool sampled_only = false;
  bool restart = false;
  bool cold = false;
  double fill = 0;
  double share = 1;
  size_t parts = 1;
};

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class Run {
 public:
  Run(const Options& options, Index* index, Disk* local) : options_(options), index_(index) {
    if (local != nullptr) disk.emplace(*local);
    restart();
  }

  // The disk cache may still have slices of an earlier run, whose store is gone.
  void restart() {
    reducer_.emplace(store, key_, index_,
                     ReducerOptions{.next_pack = [this] { return PackId{writer_, ++serial_}; },
                                    .is_condemned = [this](PackId pack) { return pack.writer != writer_; },
                                    .cache_size = options_.cache * kMiB,
                                    .cores = usable_cores(),
                                    .effort = options_.effort,
                                    .disk = disk ? &*disk : nullptr,
                                    .disk_cache_size = options_.disk_cache * kMiB});
  }

  // Returns the pieces of all the writes, in order.
  Task<std::vector<Piece>> ship(std::span<const HostWrite> writes) {
    std::vector<std::vector<HostWrite>> batches;
    for (auto next = writes.begin(); next != writes.end();) {
      std::vector<HostWrite>& batch = batches.emplace_back();
      for (size_t size = 0; next != writes.end() && size < options_.batch * kMiB;) {
        size += batch.emplace_back(*next++).content.size();
      }
    }
    std::vector<std::vector<Recipe>> recipes(batches.size());
    co_await parallel_for(batches.size(), options_.in_flight, [&](size_t i) -> Task<> {
      recipes[i] = co_await ship_batch(std::move(batches[i]));
    });
    announce_all_but(0);
    std::vector<Piece> pieces;
    for (const Recipe& recipe : std::views::join(recipes))
      pieces.insert(pieces.end(), recipe.begin(), recipe.end());
    co_return pieces;
  }

  Task<> compare(std::span<const HostWrite> writes, std::span<const Piece> pieces) {
    std::vector<ByteView> expected;
    for (const HostWrite& write : writes) {
      for (size_t at = 0; at < write.content.size(); at += expected.back().size()) {
        expected.push_back(write.content.view().subspan(at, pieces[expected.size()].length));
      }
    }
    PackReader reader(store, key_, 2 * kGiB);
    co_await reader.stream(pieces, [&](size_t index, Bytes content) -> Task<> {
      if (content != Bytes(nullptr, expected[index]))
        throw Error(ErrorCode::kDamaged, "piece {} is wrong", index);
      co_return;
    });
  }

  // The mean download for one page of these pieces, by a reader that has nothing.
  Task<double> cold_read(std::span<const Piece> pieces) {
    constexpr uint32_t kPage = 8 * kKiB;
    constexpr int kReads = 200;
    std::vector<double> weights;
    for (const Piece& piece : pieces) weights.push_back(piece.is_zeros() ? 0 : piece.length / kPage);
    if (std::ranges::none_of(weights, [](double weight) { return weight > 0; })) co_return 0;
    std::discrete_distribution<size_t> choose(weights.begin(), weights.end());
    std::mt19937_64 random(pieces.size());
    const uint64_t before = store.downloaded;
    for (int read = 0; read < kReads; ++read) {
      const Piece& piece = pieces[choose(random)];
      const PiecePart part{piece, static_cast<uint32_t>(random() % (piece.length / kPage) * kPage), kPage};
      co_await PackReader(store, key_).read({&part, 1}, Fetching::kLeastBytes);
    }
    co_return static_cast<double>(store.downloaded - before) / kReads;
  }

  // Of the whole process but the store.
  double cpu() const { return cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - store_cpu_; }

  MemoryStore store;
  std::optional<CountingDisk> disk;

 private:
  Task<std::vector<Recipe>> ship_batch(std::vector<HostWrite> batch) {
    Reduced reduced = co_await reducer_.value().reduce(std::move(batch));
    for (const NewPack& pack : reduced.packs) {
      const double before = cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
      co_await store.put(pack_key(pack.id), pack.content, Urgency::kData);
      store_cpu_ += cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - before;
    }
    uploading_.push_back(std::move(reduced.announcement));
    announce_all_but(options_.uploading);
    co_return std::move(reduced.recipes);
  }

  void announce_all_but(size_t batches) {
    for (; uploading_.size() > batches; uploading_.pop_front()) reducer_.value().announce(uploading_.front());
  }

  const Options& options_;
  Index* index_;
  Key key_{};
  uint64_t writer_ = runtime().random();
  uint32_t serial_ = 0;
  double store_cpu_ = 0;
  std::deque<Announcement> uploading_;
  std::optional<Reducer> reducer_;
};

// Returns the ratio.
Task<double> measure(const Options& options, const std::string& name, Index* index, Disk* disk) {
  const Stream stream = load_stream(options.folder, name);
  std::vector<HostWrite> writes = split(stream.writes, options.write_size);
  writes.resize(static_cast<size_t>(options.share * static_cast<double>(writes.size())));
  writes = side_by_side(writes, options.parts);
  double megabytes = 0;
  for (const HostWrite& write : writes) megabytes += static_cast<double>(write.content.size()) / 1e6;

  Run run(options, index, disk);
  const std::vector<Piece> first_copy = co_await run.ship(stream.base);
  const uint64_t first_upload = run.store.uploaded;
  if (options.restart) run.restart();
  run.store.uploaded = run.store.downloaded = 0;
  if (run.disk) run.disk->counts = {};
  const double cpu_before = run.cpu();
  const Instant began = now();
  const std::vector<Piece> pieces = co_await run.ship(writes);
  const double cpu = run.cpu() - cpu_before;
  const Instant shipped = now();
  const double ratio = megabytes * 1e6 / static_cast<double>(run.store.uploaded);
  const double fetched = static_cast<double>(run.store.downloaded) / static_cast<double>(run.store.uploaded);
  const CountingDisk::Counts counts = run.disk ? run.disk->counts : CountingDisk::Counts();
  co_await run.compare(writes, pieces);
  fmt::print("{:8} {:6.2f} {:10.0f} {:6.0f} {:8.2f} {:10.0f} {:9.0f} {:8.2f} {:8.2f}\n", name, ratio,
             megabytes / cpu, megabytes / to_seconds(shipped - began), fetched,
             megabytes / to_seconds(now() - shipped), counts.reads * 1000 / megabytes,
             counts.read / 1e6 / megabytes, counts.written / 1e6 / megabytes);
  if (options.cold) {
    const double of_first_copy = co_await run.cold_read(first_copy);
    const double of_writes = co_await run.cold_read(pieces);
    fmt::print("  first copy: {:.2f} MB uploaded, {:.0f} KB for a cold page; writes: {:.2f} MB, {:.0f} KB\n",
               static_cast<double>(first_upload) / 1e6, of_first_copy / 1e3, megabytes / ratio,
               of_writes / 1e3);
  }
  co_return ratio;
}

Task<> measure_all(const Options& options) {
  std::optional<LocalDisk> disk;
  std::optional<Shard> shard;
  std::optional<OneShard> index;
  if (!options.scratch.empty()) disk.emplace(options.scratch);
  if (options.has_index) {
    index.emplace(shard.emplace(disk.value(), options.sampled_only ? 0 : 32 * kMiB, 4 * kGiB));
    const Instant began = now();
    co_await shard->sampled().load();
    co_await fill(shard->sampled(), options.fill * 8000);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("index: {} MB of tables, {} MB resident, ready in {:.1f} s\n",
               shard->sampled().memory() / 1'000'000, usage.ru_maxrss * 1024 / 1'000'000,
               to_seconds(now() - began));
  }
  fmt::print("stream    ratio MB/CPU-sec   MB/s  down/up  read MB/s  reads/GB     read  written\n");
  double logs = 0;
  for (const std::string& name : options.names)
    logs += std::log(co_await measure(options, name, index ? &*index : nullptr, disk ? &*disk : nullptr));
  fmt::print("geometric mean {:.2f}\n", std::exp(logs / static_cast<double>(options.names.size())));
}

}  // namespace
}  // namespace varve::bench

int main(int argc, char** argv) try {
  varve::bench::Options options;
  CLI::App app("Measures the reducer alone on captured streams.");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder, "Where the streams are")->required();
  app.add_option("names", options.names);
  app.add_option("--effort", options.effort, "1 to 5");
  app.add_option("--cache", options.cache, "MiB");
  app.add_option("--batch", options.batch, "MiB")->check(CLI::PositiveNumber);
  app.add_option("--in-flight", options.in_flight, "Batches at once")->check(CLI::PositiveNumber);
  app.add_option("--uploading", options.uploading, "Batches that wait for the uplink");
  app.add_option("--share", options.share, "Of the writes, from the first")->check(CLI::Range(0.0, 1.0));
  app.add_option("--parts", options.parts, "Cuts streams in time, into groups")->check(CLI::PositiveNumber);
  app.add_option("--write-size", options.write_size, "Cuts longer writes")->check(CLI::PositiveNumber);
  app.add_flag("--restart", options.restart, "Empties the cache after the first copy");
  app.add_flag("--cold", options.cold, "Also measures what a read of 8 KiB downloads");
  auto* scratch =
      app.add_option("--scratch", options.scratch, "A folder for the node's files, which are kept");
  app.add_option("--disk-cache", options.disk_cache, "MiB")->needs(scratch);
  auto* index = app.add_flag("--index", options.has_index, "Runs an index shard")->needs(scratch);
  app.add_flag("--sampled-only", options.sampled_only, "Treats every pack as old")->needs(index);
  app.add_option("--fill", options.fill, "First adds a twelfth of so many 8 KB chunks to the index")
      ->needs(index);
  CLI11_PARSE(app, argc, argv);
  varve::EventLoop().run([&] { return varve::bench::measure_all(options); });
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
