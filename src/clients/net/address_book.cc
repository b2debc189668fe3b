#include "clients/net/address_book.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <map>
#include <mutex>

#include "base/runtime/sync.h"
#include "base/runtime/thread.h"
#include "base/util/error.h"

namespace varve {
namespace {

// A name that is in use is looked up again this often. One that has moved fails for that long.
constexpr Duration kFreshFor = 5s;
constexpr Duration kPassedOverFor = 10min;

struct Entry {
  IpAddresses addresses;
  std::chrono::steady_clock::time_point found_at;
  bool is_being_looked_up = false;
  std::map<boost::asio::ip::address, Instant> passed_over;

  void sort() {
    std::erase_if(passed_over,
                  [](const auto& each) { return Instant::clock::now() - each.second > kPassedOverFor; });
    std::ranges::stable_sort(addresses, {}, [this](const auto& number) {
      return passed_over.contains(number) ? passed_over.at(number) : Instant::min();
    });
  }
};

struct Book {
  std::mutex mutex;
  std::map<std::string, Entry> entries;
};

// It is never destroyed, since a look-up may still run when the process ends.
Book& book() {
  static auto* const the_book = new Book;
  return *the_book;
}

IpAddresses ask_resolver(const std::string& host) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  // RFC 6761 gives these names to this machine. libcurl knows that, but glibc would ask DNS, for each
  // request.
  const char* const name = host.ends_with(".localhost") ? "localhost" : host.c_str();
  if (::getaddrinfo(name, nullptr, &wanted, &first) != 0) return {};
  IpAddresses found;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), each->ai_addr, std::min<size_t>(each->ai_addrlen, endpoint.capacity()));
    found.push_back(endpoint.address());
  }
  ::freeaddrinfo(first);
  return found;
}

void refresh(const std::string& host) {
  IpAddresses found = ask_resolver(host);
  const std::lock_guard lock(book().mutex);
  Entry& entry = book().entries[host];
  entry.is_being_looked_up = false;
  entry.found_at = std::chrono::steady_clock::now();
  if (!found.empty()) entry.addresses = std::move(found);
  entry.sort();
}

Entry entry_of(const std::string& host) {
  const std::lock_guard lock(book().mutex);
  return book().entries[host];
}

}  // namespace

IpAddresses known_addresses(const std::string& host) {
  boost::system::error_code is_a_name;
  if (const auto number = boost::asio::ip::make_address(host, is_a_name); !is_a_name) return {number};
  const std::lock_guard lock(book().mutex);
  Entry& entry = book().entries[host];
  const bool is_due =
      entry.addresses.empty() || std::chrono::steady_clock::now() - entry.found_at > kFreshFor;
  if (!is_due || entry.is_being_looked_up) return entry.addresses;
  try {
    start_thread([host] { refresh(host); }).detach();
    entry.is_being_looked_up = true;
  } catch (const Error& refusal) {  // The next call tries again.
    if (entry.addresses.empty()) spdlog::warn("looking up {}: {}", host, refusal.what());
  }
  return entry.addresses;
}

void pass_over(const std::string& host, const boost::asio::ip::address& number) {
  const std::lock_guard lock(book().mutex);
  Entry& entry = book().entries[host];
  entry.passed_over[number] = Instant::clock::now();
  entry.sort();
}

Task<IpAddresses> look_up(std::string host) {
  if (IpAddresses known = known_addresses(host); !known.empty()) co_return known;
  while (entry_of(host).is_being_looked_up) co_await sleep_for(2ms);
  co_return entry_of(host).addresses;
}

}  // namespace varve
