// The numbers of the NBD protocol, and its big-endian fields.
#pragma once

#include <boost/endian/conversion.hpp>
#include <string>

#include "base/util/bytes.h"
#include "base/util/error.h"

namespace varve::nbd {

constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleReplyMagic = 0x67446698;
constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

constexpr size_t kRequestSize = 28;
constexpr uint32_t kMaxPayload = 32 * kMiB;
constexpr uint32_t kAllocationContext = 1;  // Our id for base:allocation.

// Handshake flags, the same from both sides.
constexpr uint16_t kFixedNewstyle = 1 << 0;
constexpr uint16_t kNoZeroes = 1 << 1;

enum class Option : uint32_t {  // NOLINT(performance-enum-size)
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = 0x80000001,
  kPolicy = 0x80000002,
  kInvalid = 0x80000003,
  kTlsRequired = 0x80000005,
  kUnknown = 0x80000006,
  kTooBig = 0x80000009,
};

constexpr uint16_t kInfoExport = 0;
constexpr uint16_t kInfoName = 1;
constexpr uint16_t kInfoDescription = 2;
constexpr uint16_t kInfoBlockSize = 3;

// What an export can do.
constexpr uint16_t kHasFlags = 1 << 0;
constexpr uint16_t kReadOnly = 1 << 1;
constexpr uint16_t kSendFlush = 1 << 2;
constexpr uint16_t kSendFua = 1 << 3;
constexpr uint16_t kSendTrim = 1 << 5;
constexpr uint16_t kSendWriteZeroes = 1 << 6;
constexpr uint16_t kSendDontFragment = 1 << 7;
constexpr uint16_t kCanMultiConn = 1 << 8;

enum class Command : uint16_t {  // NOLINT(performance-enum-size)
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

// A request's flags.
constexpr uint16_t kFua = 1 << 0;
constexpr uint16_t kNoHole = 1 << 1;
constexpr uint16_t kDontFragment = 1 << 2;
constexpr uint16_t kOneExtent = 1 << 3;

// Chunks of a structured reply.
constexpr uint16_t kLastChunk = 1;
constexpr uint16_t kDataChunk = 1;
constexpr uint16_t kStatusChunk = 5;
constexpr uint16_t kErrorChunk = 0x8001;
constexpr uint32_t kHoleOfZeros = 3;

enum class Status : uint32_t {  // NOLINT(performance-enum-size)
  kOk = 0,
  kNotPermitted = 1,
  kIoError = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kShutdown = 108,
};

// Each field takes the size of its type. Returns the end of the last.
template <class... Fields>
uint8_t* store_fields(uint8_t* out, Fields... fields) {
  const auto store = [&](auto field) {
    field = boost::endian::native_to_big(field);
    out = copy_bytes({reinterpret_cast<const uint8_t*>(&field), sizeof field}, out);
  };
  (store(fields), ...);
  return out;
}

template <class... Fields>
void append_fields(std::string& out, Fields... fields) {
  const size_t end = out.size();
  out.resize((end + ... + sizeof fields));
  store_fields(reinterpret_cast<uint8_t*>(&out[end]), fields...);
}

template <class... Fields>
std::string pack_fields(Fields... fields) {
  std::string out;
  append_fields(out, fields...);
  return out;
}

// Throws kUsage rather than read past the end.
class FieldReader {
 public:
  explicit FieldReader(ByteView input) : rest_(input) {}

  template <class Field>
  Field take() {
    return boost::endian::endian_load<Field, sizeof(Field), boost::endian::order::big>(
        advance(sizeof(Field)).data());
  }

  // A length of 32 bits, and that much text.
  std::string take_text() {
    const ByteView text = advance(take<uint32_t>());
    return {text.begin(), text.end()};
  }

  void expect_end() const {
    if (!rest_.empty()) throw Error(ErrorCode::kUsage, "the option is too long");
  }

 private:
  ByteView advance(size_t length) {
    if (length > rest_.size()) throw Error(ErrorCode::kUsage, "the option is too short");
    return std::exchange(rest_, rest_.subspan(length)).first(length);
  }

  ByteView rest_;
};

}  // namespace varve::nbd
