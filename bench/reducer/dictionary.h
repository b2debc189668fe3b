// A trial: what a pack's literals would take in smaller frames, with and without a zstd dictionary.
#pragma once

#include <zdict.h>
#include <zstd.h>

#include "pack/pack_file.h"

namespace varve::bench {

class DictionaryTrial {
 public:
  void add(ByteView literals) {
    std::vector<uint8_t> own = train(literals);
    // The first pack has none before it.
    for (size_t row = 0; row < kSizes.size() && !earlier_.empty(); ++row) {
      totals_[row][0] += compress(literals, kSizes[row], {});
      totals_[row][1] += compress(literals, kSizes[row], own) + compress(own, own.size(), {});
      totals_[row][2] += compress(literals, kSizes[row], earlier_);
    }
    earlier_ = std::move(own);
  }

  // Beside frames of 4 MiB without one.
  void print() const {
    for (size_t row = 0; row < kSizes.size(); ++row) {
      const double usual = totals_.back()[0];
      fmt::print("  {:5} KiB: none {:.3f}, the pack's own {:.3f}, an earlier pack's {:.3f}\n",
                 kSizes[row] / kKiB, totals_[row][0] / usual, totals_[row][1] / usual,
                 totals_[row][2] / usual);
    }
  }

 private:
  static constexpr std::array kSizes{16 * kKiB, 64 * kKiB, 256 * kKiB, 4 * kMiB};
  static constexpr size_t kSample = 8 * kKiB;

  static std::vector<uint8_t> train(ByteView literals) {
    std::vector<uint8_t> samples;
    for (size_t at = 0; at + kSample <= literals.size(); at += std::max(kSample, literals.size() / 400))
      samples.insert(samples.end(), &literals[at], &literals[at] + kSample);
    const std::vector<size_t> sizes(samples.size() / kSample, kSample);
    std::vector<uint8_t> dictionary(110 * kKiB);
    const size_t size = ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), samples.data(),
                                              sizes.data(), sizes.size());
    dictionary.resize(ZDICT_isError(size) != 0 ? 0 : size);
    return dictionary;
  }

  static double compress(ByteView content, size_t frame_size, ByteView dictionary) {
    ZSTD_CCtx* context = ZSTD_createCCtx();
    ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 6);
    ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, 23);
    ZSTD_CCtx_loadDictionary(context, dictionary.data(), dictionary.size());
    Buffer out(ZSTD_compressBound(frame_size));
    size_t total = 0;
    for (size_t at = 0; at < content.size(); at += frame_size)
      total += ZSTD_compress2(context, out.data(), out.size(), &content[at],
                              std::min(frame_size, content.size() - at));
    ZSTD_freeCCtx(context);
    return static_cast<double>(total);
  }

  std::vector<uint8_t> earlier_;
  std::array<std::array<double, 3>, kSizes.size()> totals_{};
};

}  // namespace varve::bench
