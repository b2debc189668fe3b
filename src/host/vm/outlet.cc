#include "host/vm/outlet.h"

#include "base/runtime/scope.h"

namespace varve::vm {
namespace {

constexpr std::string_view kDevices = "/dev/varve/";
constexpr std::string_view kUnixScheme = "unix:";
constexpr Duration kTimeForUdev = 2min;

}  // namespace

std::string volume_behind(const Image& image) {
  if (image.type == "block" && image.name.starts_with(kDevices)) return image.name.substr(kDevices.size());
  return image.socket.empty() ? "" : image.name;
}

Task<Outlet> Outlet::choose(std::filesystem::path state, std::string listen) {
  if (!listen.starts_with(kUnixScheme))
    throw Error(ErrorCode::kUsage, "guests need a splitter that listens on unix:PATH, and not on {}", listen);
  bool has_units = false;
  if (std::error_code ignored; equivalent(state, kPackagedState, ignored)) {
    try {
      Words words{"systemctl", "is-active", "varve-protect.service"};
      co_await run_tool(std::move(words));
      has_units = true;
    } catch (const Error&) {
      has_units = false;  // It was started in another way.
    }
  }
  co_return Outlet(listen.substr(kUnixScheme.size()), has_units);
}

Task<> Outlet::switch_unit(std::string verb, std::string volume) const {
  Words escaping{"systemd-escape", "--template=varve-attach@.service", std::move(volume)};
  const std::string unit = co_await run_tool(std::move(escaping));
  Words switching{"systemctl", std::move(verb), "--now", unit};
  co_await run_tool(std::move(switching));
}

Task<Image> Outlet::open(std::string volume) const {
  if (!has_units_) co_return Image{"network", "raw", volume, socket_};
  co_await switch_unit("enable", volume);
  const std::string device = std::string(kDevices) + volume;
  std::error_code ignored;
  for (const Instant end = now() + kTimeForUdev; !std::filesystem::exists(device, ignored);
       co_await sleep_for(20ms)) {
    if (now() > end) throw Error(ErrorCode::kFailed, "udev has not made {}", device);
  }
  co_return Image{"block", "raw", device};
}

Task<> Outlet::close(std::string volume) const {
  if (has_units_) co_await switch_unit("disable", volume);
}

}  // namespace varve::vm
