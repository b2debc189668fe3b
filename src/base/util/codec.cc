#include "base/util/codec.h"

#include <cbor.h>

#include <bit>

namespace varve {

struct Encoded::Item {
  enum class Type : uint8_t { kUnsupported, kUnsigned, kNegative, kReal, kText, kBytes, kNil, kArray };
  Type type = Type::kUnsupported;
  uint64_t number = 0;            // A value, or a length.
  const uint8_t* data = nullptr;  // Of text and bytes.
  const Item* items = nullptr;    // Of an array.
};

namespace {

using Item = Encoded::Item;
using Type = Item::Type;

constexpr size_t kWorthSharing = 512;
constexpr size_t kMaxDepth = 32;

[[noreturn]] void malformed(std::string_view how) {
  throw Error(ErrorCode::kDamaged, "malformed data: {}", how);
}

template <class Encode, class... Value>
void put_head(std::string& out, Encode encode, Value... value) {
  std::array<unsigned char, 9> head{};
  out.append(reinterpret_cast<const char*>(head.data()), encode(value..., head.data(), head.size()));
}

template <Type kType>
constexpr auto kOnNumber = [](void* item, auto number) { *static_cast<Item*>(item) = {kType, number}; };

template <Type kType>
constexpr auto kOnString =
    [](void* item, cbor_data data, auto size) { *static_cast<Item*>(item) = {kType, size, data}; };

cbor_callbacks make_callbacks() {
  cbor_callbacks on = cbor_empty_callbacks;
  on.uint8 = kOnNumber<Type::kUnsigned>;
  on.uint16 = kOnNumber<Type::kUnsigned>;
  on.uint32 = kOnNumber<Type::kUnsigned>;
  on.uint64 = kOnNumber<Type::kUnsigned>;
  on.negint8 = kOnNumber<Type::kNegative>;
  on.negint16 = kOnNumber<Type::kNegative>;
  on.negint32 = kOnNumber<Type::kNegative>;
  on.negint64 = kOnNumber<Type::kNegative>;
  on.array_start = kOnNumber<Type::kArray>;
  on.string = kOnString<Type::kText>;
  on.byte_string = kOnString<Type::kBytes>;
  on.float8 = [](void* item, double real) { kOnNumber<Type::kReal>(item, std::bit_cast<uint64_t>(real)); };
  on.null = [](void* item) { static_cast<Item*>(item)->type = Type::kNil; };
  return on;
}

class Parser {
 public:
  Parser(ByteView input, std::pmr::memory_resource& arena)
      : rest_(input), budget_(input.size()), arena_(&arena) {}

  const Item* parse_document() {
    const Item* root = parse(1, 0);
    if (!rest_.empty()) malformed("bytes after its end");
    return root;
  }

 private:
  const Item* parse(uint64_t count, size_t depth) {  // NOLINT(misc-no-recursion)
    static const cbor_callbacks callbacks = make_callbacks();
    if (count > budget_ || depth > kMaxDepth) malformed("an array is too long or too deep");
    budget_ -= count;
    const std::span items(arena_.allocate(count), count);
    for (Item& item : items) {
      item = {};
      if (rest_.empty()) malformed("it stops short");
      const auto result = cbor_stream_decode(rest_.data(), rest_.size(), &callbacks, &item);
      if (result.status != CBOR_DECODER_FINISHED || result.read > rest_.size()) malformed("it stops short");
      if (item.type == Type::kUnsupported) malformed("a type that Varve does not write");
      if (item.data != nullptr && item.number >= rest_.size()) malformed("a string is too long");
      rest_ = rest_.subspan(result.read);
      if (item.type == Type::kArray) item.items = parse(item.number, depth + 1);
    }
    return items.data();
  }

  ByteView rest_;
  uint64_t budget_;  // Every item takes a byte, which bounds the memory that any input can claim.
  std::pmr::polymorphic_allocator<Item> arena_;
};

const Item& expect(const Item* item, Type type) {
  if (item->type != type) malformed("a field has the wrong type");
  return *item;
}

}  // namespace

void Encoder::put_unsigned(uint64_t value) { put_head(inline_, cbor_encode_uint, value); }
void Encoder::put_real(double value) { put_head(inline_, cbor_encode_double, value); }
void Encoder::put_nil() { put_head(inline_, cbor_encode_null); }
void Encoder::put_array(size_t size) { put_head(inline_, cbor_encode_array_start, size); }

void Encoder::put_signed(int64_t value) {
  const auto bits = static_cast<uint64_t>(value);
  value < 0 ? put_head(inline_, cbor_encode_negint, ~bits) : put_unsigned(bits);
}

void Encoder::put_text(std::string_view value) {
  put_head(inline_, cbor_encode_string_start, value.size());
  inline_.append(value);
}

void Encoder::put_bytes(const Bytes& value) {
  put_head(inline_, cbor_encode_bytestring_start, value.size());
  if (value.size() < kWorthSharing) {
    inline_.append(value.text());
  } else {
    shared_.emplace_back(inline_.size(), value);
  }
}

Chain Encoder::finish() {
  const Bytes inlined(std::move(inline_));
  Chain chain;
  chain.reserve((2 * shared_.size()) + 1);
  size_t done = 0;
  for (auto& [offset, bytes] : shared_) {
    chain.push_back(inlined.slice(done, offset - done));
    chain.push_back(std::move(bytes));
    done = offset;
  }
  if (done < inlined.size()) chain.push_back(inlined.slice(done));
  return chain;
}

uint64_t Encoded::as_unsigned() const { return expect(item_, Type::kUnsigned).number; }
double Encoded::as_real() const { return std::bit_cast<double>(expect(item_, Type::kReal).number); }
bool Encoded::is_nil() const { return item_->type == Type::kNil; }
size_t Encoded::size() const { return expect(item_, Type::kArray).number; }

size_t Encoded::count_fields(size_t known) const {
  if (size() > known && unknown_ == UnknownFields::kRefuse) {
    throw Error(
        ErrorCode::kFailed,
        "a later release of Varve wrote this, with fields that this one does not know: use that release");
  }
  return size();
}

int64_t Encoded::as_signed() const {
  if (!std::in_range<int64_t>(item_->number)) malformed("a number is out of range");
  return static_cast<int64_t>(item_->type == Type::kNegative ? ~item_->number : as_unsigned());
}

std::string_view Encoded::as_text() const {
  return {reinterpret_cast<const char*>(expect(item_, Type::kText).data), item_->number};
}

Bytes Encoded::as_bytes() const {
  if (expect(item_, Type::kBytes).number == 0) return {};
  return source_->slice(item_->data - source_->data(), item_->number);
}

Encoded Encoded::operator[](size_t index) const {
  if (index >= size()) malformed("an array is too short");
  return {item_->items + index, *source_, unknown_};
}

Document::Document(Bytes source)
    : source_(std::move(source)), root_(Parser(source_, arena_).parse_document()) {}

}  // namespace varve
