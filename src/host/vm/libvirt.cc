#include "host/vm/libvirt.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "base/runtime/background.h"
#include "base/runtime/child.h"
#include "base/util/error.h"

namespace varve::vm {
namespace {

// Its path is one that our children can open.
std::shared_ptr<Descriptor> make_file_in_memory() {
  const int number = ::memfd_create("virsh", MFD_CLOEXEC);
  if (number < 0) throw_errno("cannot make a file in memory");
  return Descriptor::adopt(number, fmt::format("/proc/{}/fd/{}", ::getpid(), number));
}

}  // namespace

Task<std::string> run_tool(Words words, std::shared_ptr<Descriptor> lock) {
  const std::shared_ptr<Descriptor> output = make_file_in_memory();
  const std::string program = words.front();
  // A start waits for the program's disk, and a splitter's loop must not.
  auto start = [words = std::move(words), output, lock = std::move(lock)] {
    return std::make_shared<Child>(
        words, ChildOptions{.output = output->path(), .input = lock ? lock->number() : -1});
  };
  const std::shared_ptr<Child> child = co_await in_background(std::move(start));
  const int code = co_await child->wait();
  const std::string printed = boost::trim_copy(std::string(output->read(0, output->size()).text()));
  if (code != 0) throw Error(ErrorCode::kFailed, "{} says: {}", program, printed);
  co_return printed;
}

Task<std::string> resolve_libvirt(std::string given) {
  const auto require_local = [](const std::string& uri) {
    if (uri.find(":///") == std::string::npos)
      throw Error(ErrorCode::kUsage, "{:?} is no libvirt of this host: run this where the guest runs", uri);
  };
  Words words{"virsh", "--quiet", "uri"};
  if (!given.empty()) {
    require_local(given);
    words.insert(words.begin() + 1, {"--connect", given});
  }
  const std::string printed = co_await run_tool(std::move(words));
  const std::string uri = given.empty() ? printed.substr(printed.rfind('\n') + 1) : given;
  require_local(uri);
  co_return uri;
}

Task<bool> LibvirtDomain::try_to_lock(std::filesystem::path state) {
  auto take = [path = state / (domain_ + ".vm-lock")] {
    auto file = std::make_shared<Descriptor>(path, O_RDWR | O_CREAT);
    file->lock();
    return file;
  };
  try {
    lock_ = co_await in_background(std::move(take));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kExists) throw;
  }
  co_return lock_ != nullptr;
}

Task<Domain> LibvirtDomain::describe() { co_return parse_domain(co_await virsh("dumpxml")); }

Task<Domain> LibvirtDomain::describe_stored() {
  co_return parse_domain(co_await virsh("dumpxml", Words(1, "--inactive")));
}

Task<bool> LibvirtDomain::exists() {
  Words words{"virsh", "--quiet", "--connect", uri_, "list", "--all", "--uuid"};
  co_return (co_await run_tool(std::move(words))).find(domain_) != std::string::npos;
}

Task<std::string> LibvirtDomain::virsh(std::string verb, Words words) {
  words.insert(words.begin(), {"virsh", "--quiet", "--connect", uri_, std::move(verb), "--domain", domain_});
  return run_tool(std::move(words), lock_);
}

Task<> LibvirtDomain::virsh_with_file(std::string verb, Words words, std::string xml) {
  const std::shared_ptr<Descriptor> file = make_file_in_memory();
  file->write_from(as_view(xml), 0);
  words.push_back(file->path());
  co_await virsh(std::move(verb), std::move(words));
}

Task<nlohmann::json> LibvirtDomain::ask_qemu(std::string command, nlohmann::json arguments) {
  const nlohmann::json request{{"execute", command}, {"arguments", std::move(arguments)}};
  const std::string printed = co_await virsh("qemu-monitor-command", Words(1, request.dump()));
  const auto reply =
      nlohmann::json::parse(printed.substr(std::min(printed.find('{'), printed.size())), nullptr, false);
  if (!reply.contains("return")) throw Error(ErrorCode::kFailed, "QEMU refuses {}: {}", command, printed);
  co_return reply["return"];
}

}  // namespace varve::vm
