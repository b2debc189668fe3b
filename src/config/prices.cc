#include "config/prices.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <map>

#include "base/util/error.h"
#include "base/util/units.h"

namespace varve {
namespace {

double parse_amount(const std::string& text) {
  double amount = -1;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), amount);
  if (end == text.data() + text.size() && amount >= 0 && amount <= 1e9) return amount;
  throw Error(ErrorCode::kUsage, "a price must be a number from 0 to a billion, such as 0.09, not '{}'",
              text);
}

}  // namespace

Prices parse_prices(const std::string& text) {
  if (text == "free") return kFreeStore;
  Prices prices;
  const std::map<std::string, double*> amounts = {{"storage", &prices.storage},
                                                  {"download", &prices.download},
                                                  {"writes", &prices.writes},
                                                  {"reads", &prices.reads}};
  std::vector<std::string> items;
  for (const std::string& item : boost::split(items, text, boost::is_any_of(","))) {
    const size_t equals = item.find('=');
    const std::string name = boost::trim_copy(item.substr(0, equals));
    if (equals == std::string::npos || (name != "minimum" && !amounts.contains(name))) {
      throw Error(ErrorCode::kUsage, "prices are 'free', or any of {}, not '{}'", format_prices({}), item);
    }
    const std::string value = boost::trim_copy(item.substr(equals + 1));
    if (name == "minimum") {
      prices.minimum = parse_duration(value);
    } else {
      *amounts.at(name) = parse_amount(value);
    }
  }
  return prices;
}

std::string format_prices(const Prices& prices) {
  if (prices == kFreeStore) return "free";
  return fmt::format("storage={},download={},writes={},reads={},minimum={}", prices.storage, prices.download,
                     prices.writes, prices.reads, format_duration(prices.minimum));
}

}  // namespace varve
