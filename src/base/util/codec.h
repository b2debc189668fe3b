// Turns plain structs into CBOR and back, for messages and stored metadata.
//
// A struct is an array of its fields in order. Fields that the input lacks keep their defaults, so a format
// grows by appending fields. Never reorder or remove one: scripts/layouts checks that.
//
// A program that knows only part of a value would erase the rest by writing it back, or pass on less than it
// was given. So decode() refuses fields that it does not know, with kFailed: a later release wrote them.
//
// Large Bytes are shared, not copied, in both directions. Malformed input throws kDamaged.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <memory_resource>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "base/util/bytes.h"
#include "base/util/error.h"

namespace varve {

// Keeps the place of a stored field that is no longer used, whatever its type was.
struct Unused {
  auto operator<=>(const Unused&) const = default;
};

enum class UnknownFields : uint8_t { kRefuse, kSkip };

class Encoder {
 public:
  void put_unsigned(uint64_t value);
  void put_signed(int64_t value);
  void put_real(double value);
  void put_text(std::string_view value);
  void put_bytes(const Bytes& value);
  void put_nil();
  void put_array(size_t size);
  Chain finish();

  // For one encoder that makes many small values, none with Bytes in it, in the same memory.
  ByteView unshared() const { return as_view(inline_); }
  void clear() { inline_.clear(); }

 private:
  std::string inline_;
  std::vector<std::pair<size_t, Bytes>> shared_;  // Each belongs before that offset of inline_.
};

// One value of a parsed document, which must outlive it.
class Encoded {
 public:
  struct Item;
  Encoded(const Item* item, const Bytes& source, UnknownFields unknown)
      : item_(item), source_(&source), unknown_(unknown) {}

  uint64_t as_unsigned() const;
  int64_t as_signed() const;
  double as_real() const;
  std::string_view as_text() const;
  Bytes as_bytes() const;
  bool is_nil() const;
  size_t size() const;
  size_t count_fields(size_t known) const;
  Encoded operator[](size_t index) const;

 private:
  const Item* item_;
  const Bytes* source_;
  UnknownFields unknown_;
};

class Document {
 public:
  explicit Document(Bytes source);
  Encoded root(UnknownFields unknown = UnknownFields::kRefuse) const { return {root_, source_, unknown}; }

 private:
  Bytes source_;
  std::pmr::monotonic_buffer_resource arena_;
  const Encoded::Item* root_;
};

namespace codec {

template <class T>
concept IsId = requires { typename T::IdNumber; };
template <class T>
concept IsOptional = std::is_same_v<T, std::optional<typename T::value_type>>;
template <class T>
concept IsPair = std::is_same_v<T, std::pair<typename T::first_type, typename T::second_type>>;
template <class T>
concept IsTimePoint = requires(T time) { time.time_since_epoch(); };
template <class T>
concept IsDuration = std::is_same_v<T, std::chrono::duration<typename T::rep, typename T::period>>;

template <class T, class Wide>
T narrow(Wide wide) {
  if (static_cast<Wide>(static_cast<T>(wide)) != wide)
    throw Error(ErrorCode::kDamaged, "a number is out of range");
  return static_cast<T>(wide);
}

template <class T>
void put(Encoder& out, const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    out.put_unsigned(static_cast<uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    out.put_signed(value);
  } else if constexpr (std::is_floating_point_v<T>) {
    out.put_real(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.put_text(value);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    out.put_bytes(value);
  } else if constexpr (IsId<T>) {
    put(out, value.value);
  } else if constexpr (IsTimePoint<T>) {
    put(out, value.time_since_epoch());
  } else if constexpr (IsDuration<T>) {
    put(out, value.count());
  } else if constexpr (IsOptional<T>) {
    value ? put(out, *value) : out.put_nil();
  } else if constexpr (IsPair<T>) {
    out.put_array(2);
    put(out, value.first);
    put(out, value.second);
  } else if constexpr (std::ranges::sized_range<T>) {
    out.put_array(value.size());
    for (const auto& item : value) put(out, item);
  } else {
    out.put_array(boost::pfr::tuple_size_v<T>);
    if constexpr (!std::is_empty_v<T>)
      boost::pfr::for_each_field(value, [&](const auto& field) { put(out, field); });
  }
}

template <class T>
void get(Encoded in, T& value);

template <class T>
T get(Encoded in) {
  T value{};
  get(in, value);
  return value;
}

template <class T>
void get_range(Encoded in, T& range) {
  const size_t size = in.size();
  if constexpr (requires { range.clear(); }) {
    range.clear();
    if constexpr (requires { range.reserve(size); }) range.reserve(size);
    for (size_t i = 0; i < size; ++i) {
      if constexpr (requires { typename T::mapped_type; }) {
        range.insert(get<std::pair<typename T::key_type, typename T::mapped_type>>(in[i]));
      } else {
        range.insert(range.end(), get<typename T::value_type>(in[i]));
      }
    }
  } else {
    for (size_t i = 0; i < range.size(); ++i) get(in[i], range[i]);
  }
}

template <class T>
void get(Encoded in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(get<std::underlying_type_t<T>>(in));
  } else if constexpr (std::is_unsigned_v<T>) {
    value = narrow<T>(in.as_unsigned());
  } else if constexpr (std::is_integral_v<T>) {
    value = narrow<T>(in.as_signed());
  } else if constexpr (std::is_floating_point_v<T>) {
    value = static_cast<T>(in.as_real());
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = in.as_text();
  } else if constexpr (std::is_same_v<T, Bytes>) {
    value = in.as_bytes();
  } else if constexpr (IsId<T>) {
    get(in, value.value);
  } else if constexpr (IsTimePoint<T>) {
    value = T(get<typename T::duration>(in));
  } else if constexpr (IsDuration<T>) {
    value = T(get<typename T::rep>(in));
  } else if constexpr (IsOptional<T>) {
    value = in.is_nil() ? T() : T(get<typename T::value_type>(in));
  } else if constexpr (IsPair<T>) {
    get(in[0], value.first);
    get(in[1], value.second);
  } else if constexpr (std::ranges::sized_range<T>) {
    get_range(in, value);
  } else if constexpr (!std::is_empty_v<T>) {
    const size_t size = in.count_fields(boost::pfr::tuple_size_v<T>);
    boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
      if (index < size) get(in[index], field);
    });
  }
}

}  // namespace codec

template <class T>
Chain encode_chain(const T& value) {
  Encoder out;
  codec::put(out, value);
  return out.finish();
}

template <class T>
Bytes encode(const T& value) {
  return flatten(encode_chain(value));
}

template <class T>
T decode(Bytes source) {
  const Document document(std::move(source));
  return codec::get<T>(document.root());
}

// Skips the fields that it does not know. Only for what releases tell each other about themselves, such as a
// version number. Never store the result, or pass it on.
template <class T>
T peek(Bytes source) {
  const Document document(std::move(source));
  return codec::get<T>(document.root(UnknownFields::kSkip));
}

}  // namespace varve
