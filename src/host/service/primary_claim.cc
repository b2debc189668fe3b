#include "host/service/primary_claim.h"

#include <fcntl.h>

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
  throw Error(ErrorCode::kUsage,
              "{0} is a qcow2 image, and a primary must be raw\nFor a libvirt guest, use `varve vm protect`. "
              "Otherwise convert it, with `qemu-img convert -O raw {0} "
              "NEW.img`, and name the result",
              request.path.string());
}

// QEMU locks byte 100 + N of an image while it uses the right N, and byte 200 + N while it allows that to no
// other. So these locks keep out every QEMU that would write, and every splitter, but no QEMU that reads.
std::shared_ptr<Descriptor> claim_beside_readers(const std::filesystem::path& path, UseCheck& check) {
  constexpr off_t kWrites = 101;
  constexpr off_t kForbidsWrites = 201;
  check.require_unused(path, Others::kMayRead);
  auto file = std::make_shared<Descriptor>(path, O_RDWR | O_EXCL);
  struct flock own{.l_type = F_WRLCK, .l_len = 1};
  struct flock forbidding{.l_type = F_RDLCK, .l_start = kForbidsWrites, .l_len = 1};
  struct flock writer{.l_type = F_WRLCK, .l_start = kWrites, .l_len = 1};
  if (::fcntl(file->number(), F_OFD_SETLK, &own) != 0 ||
      ::fcntl(file->number(), F_OFD_SETLK, &forbidding) != 0 ||
      ::fcntl(file->number(), F_OFD_GETLK, &writer) != 0 || writer.l_type != F_UNLCK)
    throw Error(ErrorCode::kExists, "{} is in use: it is named twice, or another program has it",
                path.string());
  return file;
}

}  // namespace

std::shared_ptr<Descriptor> claim_primary(const PrimaryRequest& request, UseCheck& check) {
  if (request.is_of_machine)
    return claim_beside_readers(request.path, check);  // libvirt has said that it is raw.
  std::shared_ptr<Descriptor> file = splitter::claim_primary(request.path, check);
  refuse_qcow2(request, *file);
  return file;
}

}  // namespace varve::service
