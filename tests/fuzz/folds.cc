// Hosts choose what is searched for compressed blocks.
#include "fuzz/target.h"
#include "node/reduce/block_search.h"
#include "node/reduce/deflate_search.h"
#include "unit/reduce/encoders.h"

namespace varve::fuzz {
namespace {

using namespace encoders;

std::vector<Bytes> compressed_files() {
  std::vector<Bytes> files;
  for (const Compressor& compress : std::vector<Compressor>{
           encoders::snappy, counted_lz4, sized_lz4, lz4_frame, lzf, zstd(3), zstd(19), deflated(kGzip, 6),
           deflated(kZlib, 1), deflated(kZlib, 9, Z_FIXED), deflated(kGzip, 0)})
    files.emplace_back(table_of(rows(3000, files.size()), 1500, compress));
  return files;
}

// The input's first third comes a batch earlier, and the rest in two writes.
std::vector<FoundFold> unfold_all(const Bytes& input) {
  const size_t third = input.size() / 3;
  const std::vector<HostWrite> writes{{.content = input.slice(0, third)},
                                      {.offset = third, .content = input.slice(third, third)},
                                      {.offset = 2 * third, .content = input.slice(2 * third)}};
  BlockSearch search(std::max(input.size(), 64 * kKiB));
  fold::FoldWriter writer;
  fold::Expansion stream;
  std::vector<FoundFold> folds;
  DeflateFindings findings;
  for (const std::vector<size_t>& batch : {std::vector<size_t>{0}, {1, 2}}) {
    const std::vector<Track> tracks = join_into_tracks(writes, batch);
    findings = find_deflate(tracks, std::move(findings.unfinished), kMiB);
    for (const DeflateSection& section : findings.sections) {
      if (auto fold = unfold(section, writer, stream)) folds.push_back(*std::move(fold));
    }
    for (const Track& track : tracks) search.search(track, {0, track.size()}, 0);
  }
  std::ranges::move(search.take(), std::back_inserter(folds));

  fold::Predictors unused_before;
  for (const auto& [unfolded, covers, is_entropy_coded] : folds) {
    const Bytes bytes(refold(unfolded.content, unfolded.text_length, unfolded.length, unused_before));
    for (const Cover& cover : covers) {
      invariant(bytes.slice(cover.from, cover.length) ==
                    writes[cover.write].content.slice(cover.offset, cover.length),
                "a fold gives back what it covers");
    }
  }
  return folds;
}

const Registration kSearch("fold_search", {[](const Bytes& input) {
                                             try {
                                               unfold_all(input);
                                             } catch (const Error& error) {
                                               panic(error.what());
                                             }
                                           },
                                           compressed_files});

const Registration kRefold("fold_hints",
                           {[](const Bytes& input) {
                              VarintReader head(input);
                              fold::Predictors predictors;
                              const uint32_t text_length = head.get();
                              const uint32_t length = head.get();
                              refold(head.get_bytes(head.get()), text_length, length, predictors);
                            },
                            [] {
                              std::vector<Bytes> examples;
                              for (const Bytes& file : compressed_files()) {
                                for (const auto& [unfolded, covers, is_entropy_coded] : unfold_all(file)) {
                                  VarintWriter example;
                                  example.put(unfolded.text_length);
                                  example.put(unfolded.length);
                                  example.put(unfolded.content.size());
                                  example.put_bytes(unfolded.content);
                                  examples.push_back(Bytes::copy_of(example.view()));
                                }
                              }
                              return examples;
                            }});

}  // namespace
}  // namespace varve::fuzz
