#include "host/nbd/negotiation.h"

#include "host/nbd/protocol.h"

namespace varve::nbd {
namespace {

constexpr size_t kOptionHeaderSize = 16;
constexpr size_t kMaxOptionSize = 64 * kKiB;
constexpr size_t kMaxTextSize = 4096;
constexpr uint32_t kPreferredBlockSize = 4096;
constexpr size_t kLegacyPadding = 124;
constexpr std::string_view kAllocation = "base:allocation";

OptionReply refusal_for(const Error& error) {
  if (error.code() == ErrorCode::kUsage) return OptionReply::kInvalid;
  return error.code() == ErrorCode::kNotFound ? OptionReply::kUnknown : OptionReply::kPolicy;
}

class Negotiation {
 public:
  Negotiation(Stream& stream, const Exports& exports, TlsContext* tls, StartWaiter wait_for_start)
      : stream_(stream), exports_(exports), awaited_tls_(tls), wait_for_start_(std::move(wait_for_start)) {}

  Task<Terms> run() {
    co_await greet();
    while (!terms_.chosen) co_await answer_option();
    co_return std::move(terms_);
  }

 private:
  Task<> greet() {
    constexpr uint16_t kOffered = kFixedNewstyle | kNoZeroes;
    output_ = pack_fields(kGreetingMagic, kOptionMagic, kOffered);
    co_await send();
    client_flags_ = FieldReader(co_await stream_.read(sizeof client_flags_)).take<uint32_t>();
    if ((client_flags_ & ~uint32_t{kOffered}) != 0) throw Error(ErrorCode::kUsage, "it does not speak NBD");
    if (awaited_tls_ != nullptr && (client_flags_ & kFixedNewstyle) == 0)
      throw Error(ErrorCode::kDenied, "it is too old for TLS");
  }

  Task<> answer_option() {
    co_await stream_.buffer_at_least(kOptionHeaderSize);
    FieldReader header(stream_.take(kOptionHeaderSize));
    if (header.take<uint64_t>() != kOptionMagic) throw Error(ErrorCode::kUsage, "an option is malformed");
    option_ = Option{header.take<uint32_t>()};
    const auto length = header.take<uint32_t>();

    if (option_ == Option::kSetMetaContext) block_status_for_.clear();  // Even if it fails.

    // This option has no way to be refused but to hang up.
    if (option_ == Option::kExportName) {
      if (length > kMaxTextSize) throw Error(ErrorCode::kUsage, "the export's name is too long");
      if (awaited_tls_ != nullptr) throw Error(ErrorCode::kDenied, "it did not start TLS");
      const std::string asked((co_await stream_.read(length)).text());
      co_await wait_for_start_(*find(asked).second);
      choose_the_old_way(asked);
    } else if (option_ == Option::kAbort) {
      co_await stream_.skip(length);
      reply(OptionReply::kAck);
    } else if (awaited_tls_ != nullptr && option_ != Option::kStartTls) {
      co_await stream_.skip(length);
      reply(OptionReply::kTlsRequired, "this server needs TLS, with a client certificate");
    } else if (length > kMaxOptionSize) {
      co_await stream_.skip(length);
      reply(OptionReply::kTooBig, "the option is too large");
    } else {
      const Bytes body = co_await stream_.read(length);
      if (Export* wanted = export_named_in(body)) co_await wait_for_start_(*wanted);
      try {
        dispatch(FieldReader(body));
      } catch (const Error& error) {
        reply(refusal_for(error), std::string_view(error.what()).substr(0, kMaxTextSize));
      }
    }
    co_await send();
    if (option_ == Option::kAbort) throw Error(ErrorCode::kUnavailable, "it chose no export");
    if (std::exchange(tls_agreed_, false)) co_await stream_.start_tls(*std::exchange(awaited_tls_, nullptr));
  }

  // Null unless the option needs one that has started. If it is malformed, dispatch() says so.
  Export* export_named_in(const Bytes& body) const {
    if (option_ != Option::kGo && option_ != Option::kInfo) return nullptr;
    try {
      return find(FieldReader(body).take_text()).second;
    } catch (const Error&) {
      return nullptr;
    }
  }

  void dispatch(FieldReader body) {
    switch (option_) {
      case Option::kList:
        body.expect_end();
        for (const auto& [name, unused] : exports_)
          reply(OptionReply::kServer, pack_fields(static_cast<uint32_t>(name.size())) + name);
        break;
      case Option::kStartTls:
        body.expect_end();
        if (secured_) throw Error(ErrorCode::kUsage, "TLS has started already");
        if (awaited_tls_ == nullptr) throw Error(ErrorCode::kDenied, "this server has no certificates");
        secured_ = tls_agreed_ = true;
        break;
      case Option::kStructuredReply:
        body.expect_end();
        terms_.structured_replies = true;
        break;
      case Option::kInfo:
      case Option::kGo:
        describe(body);
        break;
      case Option::kListMetaContext:
      case Option::kSetMetaContext:
        offer_contexts(body);
        break;
      default:
        reply(OptionReply::kUnsupported);
        return;
    }
    reply(OptionReply::kAck);
  }

  void describe(FieldReader body) {
    const std::string asked = body.take_text();
    std::set<uint16_t> wanted;
    for (auto count = body.take<uint16_t>(); count > 0; --count) wanted.insert(body.take<uint16_t>());
    body.expect_end();
    const auto& [name, found] = find(asked);
    if (option_ == Option::kGo) choose(name, *found);
    reply(OptionReply::kInfo, pack_fields(kInfoExport, found->size(), abilities(*found)));
    const uint32_t least = found->sector_size() == kUsualSectorSize ? 1 : found->sector_size();
    reply(OptionReply::kInfo,
          pack_fields(kInfoBlockSize, least, std::max(least, kPreferredBlockSize), kMaxPayload));
    if (wanted.contains(kInfoName)) reply(OptionReply::kInfo, pack_fields(kInfoName) + name);
    if (const std::string text = found->description(); wanted.contains(kInfoDescription) && !text.empty())
      reply(OptionReply::kInfo, pack_fields(kInfoDescription) + text.substr(0, kMaxTextSize));
  }

  void offer_contexts(FieldReader body) {
    const bool listing = option_ == Option::kListMetaContext;
    if (!listing && !terms_.structured_replies)
      throw Error(ErrorCode::kUsage, "block status needs structured replies");
    const std::string asked = body.take_text();
    auto count = body.take<uint32_t>();
    bool matched = listing && count == 0;
    for (; count > 0; --count) {
      const std::string query = body.take_text();
      matched = matched || query == kAllocation || (listing && query == "base:");
    }
    body.expect_end();
    const std::string& name = find(asked).first;
    if (!matched) return;
    if (!listing) block_status_for_ = name;
    reply(OptionReply::kMetaContext, pack_fields(listing ? 0 : kAllocationContext).append(kAllocation));
  }

  void choose_the_old_way(const std::string& asked) {
    const auto& [name, found] = find(asked);
    choose(name, *found);
    append_fields(output_, found->size(), abilities(*found));
    if ((client_flags_ & kNoZeroes) == 0) output_.append(kLegacyPadding, '\0');
  }

  void choose(const std::string& name, Export& chosen) {
    chosen.on_connect();
    terms_.chosen.reset(&chosen);
    terms_.name = name;
    terms_.agreed_at = now();
    terms_.block_status = block_status_for_ == name;
  }

  // There is no default export: after a restart it could be another volume, and clients reconnect unasked.
  const Exports::value_type& find(const std::string& name) const {
    const auto found = exports_.find(name);
    if (found == exports_.end())
      throw Error(ErrorCode::kNotFound, "there is no export {:?}: names look like GROUP/VOLUME", name);
    return *found;
  }

  uint16_t abilities(const Export& device) const {
    const bool has_one_writer = device.writable() && stream_.wire()->is_tcp();  // See roster.h.
    return kHasFlags | kSendFlush | (has_one_writer ? 0 : kCanMultiConn) |
           (terms_.structured_replies ? kSendDontFragment : 0) |
           (device.writable() ? kSendFua | kSendTrim | kSendWriteZeroes : kReadOnly);
  }

  void reply(OptionReply kind, std::string_view body = {}) {
    append_fields(output_, kOptionReplyMagic, option_, kind, static_cast<uint32_t>(body.size()));
    output_ += body;
  }

  Task<> send() { return stream_.write(Bytes(std::exchange(output_, {}))); }

  Stream& stream_;
  const Exports& exports_;
  TlsContext* awaited_tls_;
  StartWaiter wait_for_start_;
  bool tls_agreed_ = false;
  bool secured_ = false;
  uint32_t client_flags_ = 0;
  Option option_{};
  std::string output_;
  std::string block_status_for_;
  Terms terms_;
};

}  // namespace

Task<Terms> negotiate(Stream& stream, const Exports& exports, TlsContext* tls, StartWaiter wait_for_start) {
  co_return co_await Negotiation(stream, exports, tls, std::move(wait_for_start)).run();
}

}  // namespace varve::nbd
