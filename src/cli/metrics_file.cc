#include "cli/metrics_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/io/descriptor.h"
#include "base/runtime/offload.h"
#include "base/util/error.h"

namespace varve::cli {

Task<> write_metrics_file(std::filesystem::path file, std::string text) {
  co_await offload(Pool::kBlocking, [&] {
    const Descriptor draft(std::filesystem::path(file) += ".new", O_WRONLY | O_CREAT | O_TRUNC);
    draft.write_from(as_view(text), 0);
    if (::fchmod(draft.number(), 0644) != 0 || ::rename(draft.path().c_str(), file.c_str()) != 0)
      throw_errno("cannot replace " + file.string());
  });
}

}  // namespace varve::cli
