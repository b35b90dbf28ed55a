#include "control/diagnostics/phone_reports.h"

#include "base/byte_io.h"

namespace sigedge::control {
namespace {

constexpr std::uint8_t kTcpFlag = 1;
constexpr std::uint8_t kWebSocketFlag = 2;

void write_report_text(ByteWriter& writer, std::string_view text) {
  text = text.substr(0, UINT8_MAX);
  writer.write_u8(text.size());
  writer.write_bytes(to_byte_view(text));
}

std::string read_report_text(ByteReader& reader) {
  return std::string(to_string_view(reader.read_bytes(reader.read_u8())));
}

}  // namespace

Bytes encode_phone_query(const PhoneQuery& query) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_report_text(writer, query.identity);
  writer.write_u32(query.endpoints.size());
  for (const EndpointId& endpoint : query.endpoints) writer.write_bytes(endpoint.bytes);
  return bytes;
}

std::optional<PhoneQuery> decode_phone_query(ByteView bytes) {
  ByteReader reader(bytes);
  PhoneQuery query{read_report_text(reader)};
  for (std::uint32_t count = reader.read_u32(); count > 0 && reader.is_valid(); --count) {
    query.endpoints.push_back(EndpointId::read_from(reader));
  }
  return reader.is_valid() ? std::optional(std::move(query)) : std::nullopt;
}

Bytes encode_phone_report(const PhoneReport& report) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_u32(report.flows.size());
  for (const FlowReport& flow : report.flows) {
    writer.write_bytes(flow.flow_id.bytes);
    writer.write_bytes(flow.endpoint.bytes);
    write_report_text(writer, flow.address);
    writer.write_u8((flow.transport == Transport::kTcp ? kTcpFlag : 0) |
                    (flow.uses_websocket ? kWebSocketFlag : 0));
    writer.write_u64(flow.idle_time.count());
    writer.write_time(flow.created_at);
    writer.write_time(flow.certificate_expires_at);
  }
  writer.write_u32(report.events.size());
  for (const EventReport& event : report.events) {
    writer.write_u8(event.endpoint ? 1 : 0);
    if (event.endpoint) writer.write_bytes(event.endpoint->bytes);
    write_report_text(writer, event.text);
    writer.write_u32(event.count);
    writer.write_u64(event.age.count());
  }
  return bytes;
}

std::optional<PhoneReport> decode_phone_report(ByteView bytes) {
  ByteReader reader(bytes);
  PhoneReport report;
  for (std::uint32_t count = reader.read_u32(); count > 0 && reader.is_valid(); --count) {
    FlowReport& flow =
        report.flows.emplace_back(FlowReport{.flow_id = FlowId::read_from(reader),
                                             .endpoint = EndpointId::read_from(reader),
                                             .address = read_report_text(reader)});
    const std::uint8_t flags = reader.read_u8();
    flow.transport = (flags & kTcpFlag) != 0 ? Transport::kTcp : Transport::kUdp;
    flow.uses_websocket = (flags & kWebSocketFlag) != 0;
    flow.idle_time = Duration(reader.read_u64());
    flow.created_at = reader.read_time();
    flow.certificate_expires_at = reader.read_time();
  }
  for (std::uint32_t count = reader.read_u32(); count > 0 && reader.is_valid(); --count) {
    EventReport& event = report.events.emplace_back();
    if (reader.read_u8() == 1) event.endpoint = EndpointId::read_from(reader);
    event.text = read_report_text(reader);
    event.count = reader.read_u32();
    event.age = Duration(reader.read_u64());
  }
  return reader.is_valid() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace sigedge::control
