// An invitation is pasted by hand, from anywhere.
#include "config/invitation.h"

#include "base/util/error.h"
#include "config/pki.h"
#include "fuzz/target.h"

namespace varve::fuzz {
namespace {

constexpr size_t kSumDigits = 8;

void parse_one(const std::string& text) {
  Invitation invitation;
  try {
    invitation = parse_invitation(text);
  } catch (const Error& error) {
    invariant(error.code() == ErrorCode::kUsage, "a bad invitation is wrong usage");
    return;
  }
  invariant(parse_invitation(format_invitation(invitation)).secret == invitation.secret,
            "an invitation that was read can be written again");
}

// Also behind the checksum, which changed text would never pass.
void parse(const Bytes& input) {
  const std::string text(input.text());
  parse_one(text);
  parse_one(fmt::format("varve_join_{}{:08x}", text, static_cast<uint32_t>(checksum(input))));
}

std::vector<Bytes> examples() {
  const std::string text =
      format_invitation({"db7", {"localhost:7400", "[::1]:7400"}, public_key_of(create_key()), {1, 2, 3}});
  const size_t prefix = std::string_view("varve_join_").size();
  return {Bytes(text), Bytes(text.substr(prefix, text.size() - prefix - kSumDigits))};
}

const Registration kInvitation("invitation", {parse, examples});

}  // namespace
}  // namespace varve::fuzz
