#include "host/service/primary_claim.h"

#include "host/splitter/file_primary.h"
#include "host/splitter/note_file.h"

namespace varve::service {
namespace {

// Its length is not its disk's, and it cannot grow behind an export. A device has all the room that its image
// will ever get, and an application may have put such an image on a volume that is served already.
void refuse_qcow2(const PrimaryRequest& request, const Descriptor& file) {
  constexpr std::string_view kSignature = "QFI\xfb";
  std::error_code ignored;
  if (request.is_vouched_for || !is_regular_file(request.path, ignored)) return;
  try {
    if (file.read(0, kSignature.size()).text() != kSignature) return;
  } catch (const Error&) {
    return;  // A bad sector keeps no volume from starting.
  }
  if (!splitter::read_note(request.state, splitter::VolumeName::parse(request.volume)).sessions.empty())
    return;
  throw Error(
      ErrorCode::kUsage,
      "{0} is a qcow2 image, and a primary must be raw\nConvert it, with `qemu-img convert -O raw {0} "
      "NEW.img`, and name the result",
      request.path.string());
}

}  // namespace

std::shared_ptr<Descriptor> claim_primary(const PrimaryRequest& request, UseCheck& check) {
  std::shared_ptr<Descriptor> file = splitter::claim_primary(request.path, check);
  refuse_qcow2(request, *file);
  return file;
}

}  // namespace varve::service
