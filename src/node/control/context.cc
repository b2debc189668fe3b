#include "node/control/context.h"

#include "history/patient_store.h"
#include "history/source.h"

namespace varve::control {

Task<> with_history(Context& context, std::string group, Reading how, std::function<Task<>(Source&)> use) {
  constexpr size_t kCache = 256 * kMiB;
  Workplace& node = context.node;
  PatientStore patient(node.bucket.store);
  Archive archive({how.is_patient ? patient : node.bucket.store, node.bucket.key}, kCache);
  if (!node.scratch.folder.empty()) archive.use_scratch(node.scratch.folder, node.scratch.promised);
  Source source(archive, std::move(group), &node.own);
  if (how.accepts_unproven) source.accept_unproven();
  if (!how.leaves_pin) co_return co_await use_pinned(source, use);
  source.pin();
  co_await use(source);
}

}  // namespace varve::control
