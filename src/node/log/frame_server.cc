#include "node/log/frame_server.h"

#include <spdlog/spdlog.h>

#include "clients/net/role.h"
#include "node/access/rights.h"

namespace varve {

FrameServer::~FrameServer() {
  for (const auto& link : links_) link->close();
}

void FrameServer::serve(std::shared_ptr<WireLink> link) {
  links_.emplace_back(std::move(link))->start(*this);
}

void FrameServer::on_frame(WireLink& link, const Bytes& bytes) {
  const WireFrame frame = parse_frame(bytes, records_);
  const Identity& sender = link.peer();
  try {
    if (const auto* writes = std::get_if<WritesFrame>(&frame.body);
        writes != nullptr && sender.role == Role::kHost) {
      const Supervisor::Led led = supervisor_.find(writes->group);
      if (sender.is_limited()) require_right(sender, Right::kProtect, led.leader->group().name);
      led.admission->receive(link, frame, records_);
    } else if (std::holds_alternative<AppendFrame>(frame.body) && sender.role == Role::kNode) {
      copies_.receive(link, frame, records_);
    } else {
      throw Error(ErrorCode::kDenied, "{} has the role {}, which may not send this", sender.name,
                  role_name(sender.role));
    }
  } catch (const Error& error) {
    ReturnPath(link, frame).refuse(error);
  }
  records_.clear();
}

void FrameServer::on_broken(WireLink& link, const Error& why) {
  spdlog::debug("{} left: {}", link.peer().name, why.what());
  std::erase_if(links_, [&](const auto& one) { return one.get() == &link; });
}

}  // namespace varve
