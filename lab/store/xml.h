// S3's XML bodies.
#pragma once

#include <date/date.h>
#include <fmt/format.h>

#include <pugixml.hpp>
#include <sstream>

#include "lab/store/exchange.h"
#include "lab/store/s3_error.h"

namespace varve::lab {

// An element of a reply that is being built.
class Element {
 public:
  explicit Element(pugi::xml_node node) : node_(node) {}

  Element child(const char* name) { return Element(node_.append_child(name)); }

  Element& add(const char* name, const auto& value) {
    node_.append_child(name).text().set(fmt::to_string(value).c_str());
    return *this;
  }

  Element& add_time(const char* name, std::chrono::sys_time<std::chrono::nanoseconds> time) {
    return add(name, date::format("%FT%TZ", std::chrono::floor<std::chrono::milliseconds>(time)));
  }

 private:
  pugi::xml_node node_;
};

class XmlReply {
 public:
  explicit XmlReply(const char* root_name) { document_.append_child(root_name); }

  Element root() { return Element(document_.first_child()); }

  void send(Exchange& exchange, unsigned status = 200) const {
    std::ostringstream text;
    document_.save(text, "", pugi::format_raw);
    exchange.reply(status, {{"Content-Type", "application/xml"}}, text.str());
  }

 private:
  pugi::xml_document document_;
};

inline pugi::xml_document read_xml_body(Exchange& exchange) {
  pugi::xml_document document;
  if (!document.load_string(exchange.read_small_body().c_str(),
                            pugi::parse_default | pugi::parse_ws_pcdata_single)) {
    throw S3Error(400, "MalformedXML", "The body is not well-formed XML.");
  }
  return document;
}

}  // namespace varve::lab
